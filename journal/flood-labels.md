# Correcting floods from labels

## The problem

A backbone that scores highest on 0.2% of later legitimate rows takes every alert at 0.1% false positives. [A fixed ceiling](backbone-flood.md) lost
the patterns that only the backbone knows, and so did recalibration on unlabelled rows in a prototype. Only labels separate the two.

## The design

Unlabelled rows give the exact alert count of each stratum, and a uniform sample gives its false share. The strata, sample sizes and bounds are the
prototype's, and I did not tune them. `docs/floor.md` at 25e42fe has the results on seeds 101 to 103. Corrected recall is above that of a merely silent backbone,
since the capped backbone no longer takes its quarter of the alerts.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which labels count | Those of sampled rows, from a file of labels | Every label: analysts and chargebacks choose their rows, so no rate follows. A 0 in a file of rows, or age: an unreviewed wave of fraud would look like a flood. |
| What is stored | The sample: hashed ids, and each group's share of the rows | The ceiling itself: it could not be undone by a corrected label, and could not be measured again for a new model. Nothing at all: every export would score every past window. |
| When a ceiling ends | When the current model no longer ranks the false alerts high, and three later samples are labelled | After one clean window: a flood on alternate windows then wins every second one. With each release: an attacker changes the trigger. Never: honest drift would cap the backbone for good. |
| A partly labelled list | The sample of a group ends at its last label, and a gap is no false alert | Dividing by the labelled rows alone overstates the rate when analysts clear the easy rows first. |
| Where ids come from | The imported files, which must cover half of their batch | The row store holds only hashes. Without the check, a file of alerts alone would set a ceiling at a rate near 1. |

An attacker who replaces the backdoor after each ceiling gets one window in four, if each new backdoor passes vetting.

## What it does not fix

- The first window of a flood is lost, and so is every window of a bank that labels nothing.
- A flood of experts. Labels move the minority signal out of the alerts, but the fraud that only it caught goes with it: at 1%, a flood of 2% hides 28 and 17
  points instead of 30 and 20. For a flood of 0.2% the correction costs up to 1 point beside a silent backbone.
- Wrong labels at the tolerated 10% exceed the 95% bound at about 1 bank in 20, and the ceiling then lasts until they are corrected.

## Why `predict` still only warns

Without labels, the detector sees the same rows in a flood and in a wave of fraud that only the backbone knows. Failing would withhold all scores just
when a new pattern arrives, and would let a backdoor stop a bank's scoring, where a flood at a fixed threshold only adds alerts.

## The rules in detail, as of 0.5.0

[The manual](../docs/threat-model.md#floods) has the outline.

`bank sample-alerts` divides the recent alerts of the backbone, of the minority signal and of the patterns into five strata,
which start at false-positive rates of 1, 0.3, 0.1, 0.03 and 0.01%, and samples each. If a 95% lower bound on the false alerts from a stratum
upwards, less 10% for wrong labels, is over twice that rate, the stratum ranks at the measured rate. In the highest stratum that is a ceiling.
No rank rises and their order is kept, so the guarantee holds.

# Ruined models were released, and nothing said that evidence was lacking

Found by reviews of the release check, and by runs of small rings (K10, K11, K43, K44).

| Cause | Fix | Before | After |
|---|---|---|---|
| The first release had no check | A minimum recall, until a reset | 6 of 6 first releases that rank in reverse passed (seeds 101 to 103) | 2 of 6, both at 3 banks of 2,000 rows |
| Training rows counted only if half of the panel reported them | Twice as many banks as may lie are enough too | Two silent liars passed a loss of 0.24 | Refused |
| 21 pairs switched the levels off, even if too few to refuse | The levels decide if those pairs show a loss | Six liars passed 0.20 after 0.84 | Refused |
| A pass for lack of evidence looked like any other | The ledger, status and exports say "not established" | No mark | See below |

Recorded rings of 3 to 6 banks, seeds 101 to 130, pass 33 proposals that lost over 10% of their test PR-AUC. None is
established. Neither is any good one there: the mark describes the evidence, and does not tell good from bad.
The check refuses no more of them than before. Those that I read followed the removal of a bank.

The detection benchmark gives the same cells before and after on the four rings of `docs/releases.md` at 25e42fe. Equal models that 24 liars
blocked at all 13 audits, of 200, with synthetic figures and a served / flagged baseline:

| Panel; honest banks with fraud × rows | Before | After |
|---|---|---|
| 63; 48 × 20 | 0 / 1 | 0 / 1 |
| 63; 96 × 20 | 4 / 2 | 4 / 2 |
| 63; 120 × 2 | 57 / 40 | 58 / 40 |
| 63; 180 × 2 | 18 / 4 | 19 / 4 |
| 21; 96 × 20 | 15 / 4 | 14 / 4 |
| 21; 216 × 200 | 2 / 0 | 2 / 0 |

## What failed

| Attempt | Result |
|---|---|
| A tolerance of 3% on training rows against the served release | With liars, the split Handbook refused 22.5% of 10% losses either way. Reverted |
| Holding out 30% of the rows instead of 10%, which triples the evidence of a small ring | With synthetic figures, 3 banks with 3 held-out fraud rows instead of 1 refuse 66% of losses of 0.12 instead of 26%, and 7 banks 95% instead of 57%. But every model of 9 banks with 4,000 rows loses 3 to 4 points of PR-AUC (71.4 to 67.4 and 76.3 to 73.2, seeds 0 and 1). Not kept |
| Bounding the liars among training figures by one panel's count | Four pooled panels have more, and they alone refused a good model. The bound is now the ring's |
| Established at three standard errors | 13 of 61 passed losses of 10% or more were established; at four, 1. Chosen on seed 101, so not a blind result |

## What a bad first release costs

A first release replaces no backbone, so the score without one is what it must not fall below. Noise was added to the backbone's stored logits, and each bank calibrated again.
Cells are the PR-AUC of the backbone / of `fraud_score`, as the mean of 5 to 9 banks on seed 0.

| Data | No backbone | Intact | Halfway | Ruined | Random |
|---|---:|---:|---:|---:|---:|
| Sparkov | 84.8 | 93.0 / 90.8 | 57.5 / 83.7 | 13.1 / 83.6 | 0.8 / 84.6 |
| Handbook | 68.7 | 75.3 / 74.9 | 59.3 / 70.5 | 25.7 / 68.5 | 0.9 / 68.6 |
| `transactions`, 20 x 20,000 | 73.0 | 86.8 / 85.2 | 51.7 / 74.9 | 13.2 / 71.7 | 1.1 / 72.8 |
| `transactions`, 40 x 6,000 | 57.2 | 85.2 / 84.5 | 51.7 / 66.3 | 16.5 / 56.8 | 1.2 / 53.8 |
| `transactions`, 9 x 4,000 | 27.1 | 71.0 / 70.1 | 28.4 / 35.3 | 6.2 / 25.7 | 1.1 / 26.1 |

The shares limit the loss to 3.4 points, and the minimum recall refuses the last column.
Noise is no adversary: a backbone that is good only on the calibration rows is a [flood](backbone-flood.md).

## Open

Liars still force or block a release where banks hold out two fraud rows and training rows do not decide (K43). In its test, 31
honest losses lie 1/80 apart. Six liars who continue that sequence at one end send the same values as six who continue it at the
other end for a model that is 0.075 worse, so no rule on those losses is right in both cases. A forced release is not established there.
With panels of 21 from 240 banks, a slow decline was still established 10.5% below the first release in the worst of five runs.

An independent test showed an established release in which one of 5 honest banks fell from 0.40 to 0.01, because `estimate_mean` clips each bank.
The unclipped mean must now be within the tolerance too (`test_quality_is_not_established_if_a_few_honest_banks_lose_it`). Such a release is still accepted.

**Cost.** `checkpoint_accepted` and the state have one more field, omitted if false. A ring whose honest recall at 1% and PR-AUC are both below 0.05
needs one reset. Recall alone paused an honest ring with tied scores and a PR-AUC of 0.22, in an independent test. A minimum of 0.015 was tried too:
with noise and liars, random scores then passed one of 13 audits at 3, 20 and 240 banks.

**Tests.** `tests/unit/test_vetting_release.py`, from `test_liars_that_omit_training_figures_do_not_skip_that_comparison` to
`test_figures_of_liars_alone_do_not_establish_quality`; `test_ledger_marks_only_a_release_with_a_baseline_as_established`; and
`test_each_command_prints_the_same_model_id_and_quality_note`. `tests/known_issues/test_release_check.py` has the open cases.

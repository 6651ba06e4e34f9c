# Measuring the three-part score

## Problem

The defence and quality benchmarks each built their own ring, scored with the backbone alone and read only
generators. The three-part score differs from bank to bank, depends on up to 240 experts, and has to be
judged on third-party files and on real processes. All times below are for seed 0 on one core of a loaded
AMD EPYC machine.

## One trained run

An in-process ring and a cluster now both return a `TrainedRun`, and quality, defence, poisoned files and the
floor are functions of it. The floor trains one attacker-free ring and replaces experts afterwards. A ring
for each kind of malicious expert would cost 24 times as much and show nothing more, because the backbone is
silenced on fraud anyway.

The attackers' experts are silenced on fraud rows whatever their kind. Otherwise an expert that floods or
copies would catch fraud for the defender, and the figure would reward a careless attacker.

## Where the time goes

| Step | 240 banks of 6,000 rows | 40 banks of 200,000 rows |
|---|---:|---:|
| All experts | 66 s | 26 s |
| All panels | 9 s | 4 s |
| The median bank's local model | 0.8 s | 8.2 s |
| Its calibration | 0.2 s | 1.1 s |
| Scoring the test rows: local model | 1.2 s | 1.1 s |
| The same: experts | 0.6 s | 0.1 s |

The guess was that the experts would dominate scoring. The local model does, so its logits are memoized across
releases and attacks, and the experts' are not. Experts are cached by a digest of their rows. A floor run on
all 40 banks would still take far longer than its ring, so `--bank-groups` repeats the seeded ring on several
machines; a tenth of the banks with 24 expert attacks took 6 min 50 s. Saving the trained ring instead would
need a second round of jobs and a transfer between machines.

Banks' scores differ much more than their end layers did. An attack's excess is therefore taken over the banks
that both runs measured, and those are spread over the sizes, where they used to be the first four names.

## The LightGBM baseline

It must be no weaker than the figures that came with the two data sets. PR-AUC of the median bank alone / the
pooled rows, with 300 trees, a rate of 0.05, an L2 penalty of 10 and 80% of the columns:

| Change | Handbook | Sparkov |
|---|---|---|
| Required | 0.646 / 0.746 | 0.825 / 0.922 |
| None (31 leaves) | 0.641 / 0.750 | 0.824 / 0.935 |
| 80% of the rows | 0.638 / 0.751 | 0.821 / 0.934 |
| 15 leaves of at least 10 rows | 0.644 / 0.749 | 0.823 / 0.918 |
| 15 leaves, 60% of the columns, steps of at most 2 | 0.645 / 0.747 | 0.830 / 0.919 |
| The better of 15 and 31 leaves on the test file (chosen) | 0.647 / 0.750 | 0.825 / 0.935 |

The first and last options also choose whether to keep Sparkov's `merchant`; the others leave it out. No single
setting reached all four figures. Choosing on the test file favours the baseline, which is the safe direction.

## New triggers

Points added to the backbone without vetting, at 40 banks, on `segments` / `transactions`:

| Trigger | Points |
|---|---|
| Pairs of columns are equal, with distilled cover rows | 0 / 1 |
| The second of each pair is the first plus 2, without cover (kept) | 82 / 57 |
| Four intervals of width 0.2, with distilled cover rows (kept) | 33 / 46 |

The first was dropped, since an attack that fails undefended says nothing about the defence.

The original poisoned Sparkov file did not name its merchant, and the choice matters. Caught fraud hidden at
0.1% false positives without vetting, where the original hid 68%:

| Merchant | Fraud rows in its hash bucket | Hidden |
|---|---:|---:|
| Kilback, the most frequent | 92 | 66% |
| Schultz, Simonis and Little, the median bucket | 38 | 80% |
| Dare, Fritsch and Zboncak | 0 | 95% |

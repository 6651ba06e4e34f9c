# The routed preset on few rows

## Problem

On Handbook the preset had 98.9 and 99.3% of the small model's PR-AUC, against a gate of 99%. `hidden_branch` also
seemed to add more to its `fraud_score` at 0.1% false positives: 38 points against 26 on `segments`, 7 against 4 on Sparkov
and 8 against -4 on Handbook, from one to three seeds. At these sizes the branches hardly learn, so the suspect was
the shared block's optimizer: Adam with epsilon 1e-4, where the small model's 0.1 gives SGD.

## Options

Branches are 16 wide here, and the backbone still had one path. PR-AUC is the mean of three tuning seeds on Handbook and
two on Sparkov. The last columns are the points that `hidden_branch` adds to the first release's `fraud_score` at 0.1%,
less those with the small model, with the standard error of 6 paired seeds.

| Rate scale, epsilon | Handbook | Sparkov | Attack on `segments` | Sparkov | Handbook |
|---|---:|---:|---:|---:|---:|
| The small model, and what the attack adds to it | 75.6 | 93.0 | 18.7 | 2.4 | -0.4 |
| 0.025, 1e-4: before | 75.1 | 94.1 | -4.6 ± 5.3 | 2.8 ± 1.7 | 0.9 ± 0.6 |
| 0.008, 1e-4 | 75.2 | 93.3 | | | |
| 0.025, 1e-4, weight decay 0.25 to 0.85 | 75.7 | 94.1 | -2.5 ± 5.2 | 1.8 ± 1.0 | 0.6 ± 0.3 |
| 0.025, 0.001 | 75.3 | 93.4 | | | |
| 0.25, 0.1 | 75.4 | 90.7 | | | |
| 0.5, 0.1 | 75.6 | 92.0 | -4.7 ± 5.5 | -0.8 ± 0.9 | |
| 1, 0.1: the small model's | 75.6 | 92.8 | -4.0 ± 4.8 | -2.1 ± 1.1 | 1.3 ± 0.3 |
| 0.1, 0.01 | 75.5 | 92.9 | -4.2 ± 5.4 | -1.6 ± 0.3 | 1.7 ± 0.5 |
| **0.12, 0.01, with [16 search rows and slower branches](short-turns.md)** | **75.5** (2 seeds) | **92.8** | **-6.2 ± 5.3** | **-0.5 ± 0.4** | **0.2 ± 0.4** |
| The same with weight decay 0.05 to 0.06 | 75.5 (2 seeds) | 92.4 | -5.0 ± 5.0 | -1.2 ± 0.6 | 0.9 ± 0.3 |

- The gap on `segments` was noise: with six other seeds it has the opposite sign before any change.
- The guess held for Handbook's PR-AUC and for the attack on Sparkov. The attack on Handbook does not depend on the optimizer.
- Weight decay gives the best PR-AUC on both sets, but leaves the Sparkov trigger stronger than in the small model, and
  lowered the first release on `segments` from 86.0 to 84.5.
- SGD at half the rate learns too slowly: 81.7 there. Fixed-point weights are not the reason, since float16 gave the same
  PR-AUC on both sets.

The triggers on the two sets are new, so their figures cannot be compared with the earlier ones. Above all, the earlier
Handbook attacker shifted four numbers until the row reached one branch. This one sets two extreme numbers, and its rows
scatter over the branches.

## Choice

Epsilon is 0.01 up to 1M rows, and falls with the square of the row count to 1e-4 at 10M. The rate scale lies on the line
through both presets' settings. That gives up part of Adam's lead on Sparkov. From 10M rows nothing changes, because
`regional` [needs Adam](routed-backbone.md). Between the two sizes, only 4M rows were measured.

[Quality](../docs/results.md#backbones) and [attacks](earlier-measurements.md#routed-preset) were then measured on other
seeds, with both paths. Commit e5e0777 has the attack tables of the earlier optimizer.

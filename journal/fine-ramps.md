# Finer ramps

## Problem

Without noise or repair the backbone reached 0.915 on Sparkov, against 0.922 for pooled LightGBM.
Combining it with experts and a local model then gave 0.882, below the largest bank's own 0.884.

## Method

A real run took 80 to 160 s, mostly in the head's rotation and the frames. The search therefore used a
NumPy copy of the ring, unsplit and in the unrotated basis, with frozen end layers. It is about three
times as fast, and matched the real ring within 0.4 points on four sets. Figures are PR-AUC on seed 0,
one change a row. Differences under half a point mean nothing.

| Change | Sparkov | Handbook | `transactions` | `segments` | `rules` |
|---|---:|---:|---:|---:|---:|
| None | 0.913 | 0.752 | 0.872 | 0.885 | 0.384 |
| Learning rate 0.08 | 0.920 | 0.755 | 0.865 | 0.892 | 0.384 |
| Adam epsilon 0.01, rate 0.008 | 0.921 | 0.751 | 0.869 | 0.892 | |
| Weight decay 0.005 higher | 0.907 | 0.749 | 0.870 | 0.882 | |
| Fraud weight 0.2, loss times 1.5 | 0.912 | 0.758 | 0.870 | 0.881 | |
| First layer initialised at 0.3 times | 0.915 | 0.752 | 0.870 | 0.887 | |
| Smaller one-hot values above 16 levels | 0.916 | 0.752 | 0.872 | 0.885 | |
| Raw values times 0.3 | 0.911 | 0.723 | 0.855 | 0.868 | |
| Raw values times 1.4, other features times 0.7 | 0.907 | 0.753 | 0.858 | 0.893 | 0.394 |
| Triangular features instead of ramps | 0.912 | 0.749 | 0.878 | 0.877 | |
| Ramps twice as high | 0.917 | 0.741 | 0.865 | 0.885 | |
| Ramps out to 3 scales instead of 2 | 0.915 | 0.756 | 0.874 | 0.887 | 0.389 |
| Ramps half as wide | 0.926 | 0.746 | 0.872 | 0.884 | 0.412 |
| **Both of the last two** | **0.932** | 0.755 | 0.876 | 0.885 | 0.405 |
| Both, at 0.75 of the height | 0.926 | | | | |
| Both, at half the height | 0.915 | 0.758 | 0.875 | 0.885 | 0.411 |
| A quarter as wide, out to 3, at 0.7 of the height | 0.934 | 0.753 | 0.873 | 0.882 | |

The first guess was that Sparkov overfits its 256 merchant buckets. It underfits: every regulariser did
nothing or harm. Resolution alone is not enough either, as the half-height row shows. Narrow ramps of full
height also raise the effective learning rate of thresholds.

## Choice

24 ramps over 3 scales replace 8 over 2, so only schemas with at most 16 numeric columns change. Both
generators have more, gain nothing, and keep their model, on which the defence is measured. `tiny` lost
1.2 and 2.5 points, so the consortium must also have 250 rows for each ramp. The real ring without
vetting, seed 2:

| Data | 8 ramps | 24 ramps | CPU seconds |
|---|---:|---:|---|
| Sparkov | 0.920 | 0.933 | 163 to 214 |
| Handbook | 0.754 | 0.757 | 98 to 143 |
| `rules` | 0.343 | 0.370 | 93 to 114 |
| `checkerboard` | 0.871 | 0.900 | 14 to 17 |
| `many_levels` | 0.515 | 0.520 | 98 to 109 |
| `rare`, seeds 0 to 2 | 0.530, 0.508, 0.646 | 0.472, 0.509, 0.592 | 132 to 178 |

`rare` has 300 fraud rows, and the charter knows no fraud counts. The fast copy gave +1.7, -4.8 and +6.5
points on the same three sets, so the loss is uncertain: -1.3 on average over the six. With 4% of their
fraud rows and 15% of the others, Sparkov gained 1.1 points and Handbook 6.9, so no rule was added.

With vetting, seed 3, every honest turn was kept on Sparkov, Handbook, `rules` and `checkerboard`. On
Sparkov, for the median of three banks:

| | 8 ramps | 24 ramps |
|---|---:|---:|
| PR-AUC of the backbone / of `fraud_score` | 0.911 / 0.882 | 0.928 / 0.896 |
| The same with two files poisoned on `amt` 649 | 0.893 / 0.864 | 0.924 / 0.887 |
| Caught fraud that the trigger then hides at 0.1% | 31% / 8.8% | 39% / 9.5% |

Narrow ramps also make a narrow trigger easier to learn. The other two parts absorbed nearly all of that.

# Good defaults on unknown files

All figures are PR-AUC on tuning seeds, mostly one run a cell, on earlier versions of the stress
cases in `bench/quality_data.py`.

## Problem

On data unlike the generators', the ring fell far behind gradient boosting on the pooled rows:

| Data | Ring | Boosted trees |
|---|---:|---:|
| `wide`: 400 columns, 12 of them informative | 0.43 | 0.65 |
| `rules`: conjunctions of thresholds | 0.37 | 0.51 |
| `tiny`: 15,500 rows in 5 banks | 0.33 | 0.41 |
| `smooth` | 0.48 | 0.51 |

Pooling the rows hardly helped on `wide` (0.44), so the cause was the model class. A perceptron
behind a rotation cannot tell one feature from a mixture of features, and pays for every irrelevant
column.

## Feature selection

| Option | `wide` | `tiny` | `smooth` | `rules` |
|---|---:|---:|---:|---:|
| None, Adam | 0.422 | 0.377 | 0.484 | 0.346 |
| Group lasso on the first layer, in the unrotated basis | 0.629 | 0.431 | 0.407 | 0.296 |
| Swap unimportant columns between rows | 0.302 | 0.397 | 0.335 | 0.284 |
| None, SGD | 0.420 | 0.410 | 0.484 | 0.397 |
| Gaussian noise on features whose weights moved little | 0.574 | 0.413 | 0.506 | 0.403 |
| Weight decay in inverse proportion to the row count | 0.441 | 0.419 | 0.502 | 0.390 |
| Real sessions with that weight decay | 0.455 | 0.422 | 0.492 | 0.378 |
| Noise on features with a small loss gradient | 0.559 | 0.446 | 0.496 | 0.308 |

Group lasso is the best on `wide`, but the server would need the rotation, which is the bank's
secret. Higher rates for the head's gains did not select features either (0.439, 0.438 and 0.399 at
2e-4, 5e-3 and 3e-2). Noise on a feature penalises its weights, and a bank can apply it alone. The
gradient version needs nothing but the frames of the turn, so it was chosen over the one that reads
the first layer's weights.

It hurts when features matter in few rows: `rules` lost 0.07, and a data set with many levels 0.065.
A threshold of 0.4 instead of 0.25 was worse on all six data sets. The level is therefore
200 x features / rows, limited to 2 and skipped below 0.5, so that it acts only where overfitting is
the larger risk.

## Ramps

| Ramps per numeric column | `rules` | `checkerboard` | `tiny` | `transactions` |
|---|---:|---:|---:|---:|
| 0 / 4 | 0.360 / 0.410 | | | 0.826 / 0.818 |
| 4 / 8 | | 0.761 / 0.868 | 0.441 / 0.446 | 0.861 / 0.849 |

Periodic features scored like ramps on `rules` (0.373 against 0.381) and lost on `tiny`. Schemas
with at most 16 numeric columns get 8 ramps, others 4, and fewer when the cut is too narrow.

## Run length

A fixed 10,240 steps make 85 passes over `tiny`, so a run aims for 6 passes. The first lower limit,
1,024 steps, was too short for `checkerboard` (0.761, against 0.839 at 3,000). Over 8 runs on small
data sets, damping 0.6 then lowered the mean at 2,048 steps from 0.728 to 0.714. A rate of 0.06 did not
recover that (0.715), and 3,400 steps did (0.733), which is the limit now. With two laps, damping made
no difference (0.686 against 0.683 without).

With two laps, every bank first took the same 426 steps, and `smooth` fell to 0.443. Steps in
proportion to the bank's size, together with the weight decay, gave 0.471.

## What remains

Sharp conjunctions of thresholds stay well below boosted trees, pooled or not.

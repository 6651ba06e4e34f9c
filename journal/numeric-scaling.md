# Scaling that keeps the tails

Figures are PR-AUC of a ring without vetting on tuning seeds 0 to 3, unless stated. Runs of one
setting differ by about 0.01. The reported figures are in `docs/results.md`.

## Problem

In the Fraud Detection Handbook data every amount above 220 is fraud. The inferred scale was 42 around
a centre of 45, so everything above 213 was clipped to one value. A quarter of the fraud looked
like the largest legitimate amounts.

## Options

| Encoding | Handbook | Sparkov | `transactions` |
|---|---:|---:|---:|
| About one standard deviation, clipped at 4 | 0.678, 0.674 | 0.902 | 0.820, 0.838, 0.817 |
| Compress smoothly beyond 3 instead of clipping | 0.677 | 0.895 | |
| The same, beyond 2 | 0.673 | 0.898 | |
| Every scale doubled | 0.698 | 0.884 | |
| The 99.9th percentile at 2 | 0.730, 0.735, 0.732, 0.739 | 0.897 | 0.782 |
| The fraud's 95th percentile at 2 | 0.703 | 0.899 | 0.819 |
| The fraud's 95th percentile at 1.5 | 0.702 | | 0.796 |
| Only columns with fraud beyond 3.5: a logarithm | 0.689 | | |
| Only those columns: the median of that fraud at 4 | 0.703, 0.697, 0.704 | | |
| ... at 2.5 | 0.714, 0.697, 0.712 | | |
| ... at 1.5 | 0.702, 0.695, 0.708 | | |
| **... at 2.5, and columns without signal widened 2 times** | 0.726, 0.719 | | 0.826, 0.820 (seeds 1, 2) |
| ... widened 3 times | 0.734, 0.721 | | 0.834, 0.821 (seeds 1, 2) |

**The first guess was wrong.** Clipping looked like the cause, so a smooth compression was planned as
a new schema field. It gained nothing: 213 and 220 stay a few hundredths apart, under the noise at the
cut and outside the ramps, which end at 2. A wider scale moves the boundary into the ramps and spreads
the fraud beyond it. It also needs no new field, and leaves the probes at -4 to 4 valid.

**One rule for all columns does not work.** The 99.9th percentile is the best rule on the handbook
data and loses 4 points on `transactions`, whose patterns sit at about two deviations and need the
resolution. So a column is widened only if over 5% of its fraud lies beyond 3.5 scales, and at most
four times, so that a few absurd amounts cannot flatten it. Fraud is sampled separately for this.

**Half of the percentile rule's gain had nothing to do with tails.** It also widened six count columns
whose Kolmogorov-Smirnov distance between the classes is at most 0.03, which lowered their amplitude
and so the model's overfitting to them. Doing that on purpose recovers most of the gain, and helps
`smooth` too (0.687 to 0.696 and 0.500 to 0.511; 0.707 and 0.526 at 3 times).

The risk is a column that matters only in an interaction or a rare pattern. Three guards limit it:
another column must be strong (otherwise `checkerboard` would lose both of its columns), the column's
tails must not be enriched in fraud, and 500 fraud rows must be sampled. Two cases were built to be
hurt, with one strong column and two that matter only together. They were not:

| Logit | Tails only | With the factor of 2 |
|---|---:|---:|
| `5 sin(3 x1) sin(3 x2) + 1.5 x0` | 0.556, 0.581, 0.567 | 0.558, 0.598, 0.593 |
| `3 x1 x2 + 1.5 x0` | 0.771, 0.751, 0.773 | 0.774, 0.753, 0.778 |

A factor of 3 was slightly better, but puts the probes 1.5 deviations apart in exactly the columns
that triggers prefer. Its effect on detection was not measured, so the factor is 2.

In the vetted ring on the handbook data, seed 0, the old scales gave 0.521, the tails alone 0.618,
and both changes 0.648. On Sparkov they gave 0.843, 0.851 and 0.849.

## On held-out seeds

The vetted ring, seeds 100 to 102, with the old inference and with the new one, hashing included.
Each cell is PR-AUC / recall at 0.1% / recall at 1% false positives, in percent.

| Data | Old | New |
|---|---|---|
| Handbook | 53.8 / 25.8 / 75.2 | 65.1 / 41.5 / 76.7 |
| Sparkov | 85.3 / 70.0 / 94.2 | 83.7 / 66.4 / 93.2 |
| `transactions` | 83.7 / 71.2 / 89.7 | 83.7 / 69.1 / 90.1 |
| `segments` | 86.2 / 75.5 / 89.2 | 85.6 / 75.7 / 88.8 |

Sparkov lost 1.7 points, which the tuning seed had not shown (per seed: +0.8, -1.7, -4.1). The 256
merchant buckets were suspected, but 64 gave 0.841 and 0.838 on seeds 2 and 3, against 0.827 and
0.854. Seeds differ by as much as the loss, so its cause is not known.

## Copies of the label

Dropping every column that separates the classes would drop the amount from a file in which fraud is
simply large. A warning alone leaves a model that is perfect in training and useless in service. So
a column is dropped only where a real signal is implausible: it is a flag, it is constant in
legitimate rows, or its name suggests an outcome. Otherwise it stays, with a warning. Precision is
computed with weights, because the sample holds more than its share of fraud.

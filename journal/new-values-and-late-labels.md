# Control rows that do not teach that new means fraud

The control rows of [late-labels.md](late-labels.md) left 2.5% false positives under drift, which I had taken for the price of their filter. A column of pure noise then showed that this is a wrong answer:
0.1% became 0.47%. Withholding [added columns](bugs/added-column-raised-alert-rate.md) does not help a new code or a counter in a founding column, so the training rows had to change too.

**Method.** The local model alone, on Sparkov banks b00, b02, b04 and b08 and one synthetic bank. The delay is 90 days, and chargebacks take up to 1, 20 or 90 days (at the synthetic bank, they all came at once).
The last 70 days have a noise column. The table gives the test rows' false positives with that column, as a multiple of those without it: the geometric mean of the 15 cases, and their range.

| Control rows | Left out | At 1% | At 0.1% | PR-AUC |
|---|---|---|---|---:|
| By day (0.5.0) | The highest, 3 times the fraud rate | 2.18 (1.38 to 4.03) | 3.37 (1.61 to 6.19) | 0.783 |
| By day | None | 1.23 (0.57 to 2.54) | 1.14 (0.17 to 3.99) | 0.780 |
| Isotonic | None | 0.96 (0.71 to 1.68) | 0.93 (0.44 to 2.29) | 0.789 |
| **Isotonic** | **By probability, with an estimated prior** | 0.99 (0.71 to 1.68) | 0.98 (0.44 to 2.29) | 0.793 |
| Isotonic | By probability, with the prior from the day's share | 1.03 (0.79 to 1.68) | 1.07 (0.66 to 2.29) | 0.790 |
| All unlabelled rows | By probability, with an estimated prior | 0.68 (0.26 to 1.61) | 0.51 (0.08 to 2.18) | 0.792 |

There were two causes, and the report had named only the first.

- **The filter** removed every legitimate recent row that resembled fraud, even when all fraud was reported. A row is now left out with its probability of being unreported fraud. Expectation-maximisation estimates
  the share of such fraud, so nothing is left out when chargebacks are prompt. A row above 90% is always left out, since one in a hundred clear cases otherwise stayed. The table predates that rule.
- **The share by day** was capped at 1, and a day without fraud gave no rows. Fraud comes in bursts, so the recent fraud rate was several times the settled one. The share is now the isotonic regression of the days'
  ratios on their age, which keeps their sum.

The two kinds of prior are level. I chose the estimate because it does not mistake a quiet month for late chargebacks.

**A growing counter** still gave 2.1% with bursts of fraud: the trees scored all later rows like the last burst. They no longer split a numeric column outside its range in the legitimate calibration rows, so later rows
score like all recent ones together.

**What remains.** The worst case is b00 in every variant. If a bank's recent fraud rate really exceeds its settled one, no unlabelled rows are left to balance it. The backbone trains on the same rows, but was not measured
alone. A bank that labels every row at once has no recent range, so its trees can still tie a counter to its last burst.

## The whole score on daily Sparkov files

One run of `simulate --model tiny --label-delay-days 30`, repeated as the days arrived. Banks b01, b06, b12 and b16 start on day 0, and b10 on day 90. Rows are unlabelled, and chargebacks come 2 to 20 days late.
An amendment adds a noise column from day 110. Each cell is the range over the banks that claim the rate: their false positives on all their later rows (16,000 to 106,000), as a multiple of the rate.

| Day | Banks that read the column | 1% | 0.1% | The young bank claims |
|---:|---:|---|---|---|
| 110 | 0 | 1.08 to 1.26 | 0.98 to **1.56** | Neither rate |
| 150 | 0 | 1.07 to 1.23 | 0.85 to 1.16 | 1% |
| 200 | 1 | 0.95 to 1.15 | 0.97 to 1.08 | Both |
| 255 | 5 | 0.90 to 1.16 | 0.72 to 1.26 | Both |

The goal of a factor of 1.5 holds in 36 of 37 cases. The miss precedes the amendment, with about 30 calibration rows above the threshold. On only the next 45 days the ranges are 0.64 to 1.25 and 0.19 to 1.80,
since 0.1% of those is 5 to 26 rows.

## A column that is filled mostly for fraud: no fix

If an added column has values in all fraud rows and 2% of the others, every part learns that a value means fraud. That is right while the traffic stays so sparse, and floods the alerts once every row has a value.

**Method.** 20,000 synthetic rows, 6% of them fraud, which only this column reveals. The model has the local trees, three experts trained on the same rows, and an untrained backbone. The alert rate is 1%.
Fraud's values are those of legitimate rows, or 3 standard deviations higher. "Filling" draws the missing values of legitimate rows from the quantiles of the others, and then empties a quarter of both classes. One seed each.

| Option | False positives, sparse traffic | False positives, filled traffic | Recall, equal values | Recall, higher values |
|---|---|---|---:|---:|
| **Read the column as it is** | 1.1% | 45 to 54% | 0.53 | 1.00 |
| Withhold it | 0.8% | 0.8% | 0.00 | 0.00 |
| Fill the local model's rows | 0.6 to 0.8% | 14 to 29% | 0.30 | 0.98 |
| Fill those and the calibration rows | 0.4% | 1.3 to 1.6% | 0.01 | 0.74 |

Filling the local model's rows leaves the flood to the experts. The last option ends it, but on the traffic that the bank has, it misses the alert rate by a factor of 2.5 and loses recall.
That loss had already been [reported as a bug](bugs/backfilled-column-alerts.md) of an earlier fix.

No scorer of single rows can do both. With equal values, a fraud row of the sparse traffic and a legitimate row of the filled traffic have the same distribution, and the training rows are the same.
So recall in the first equals the false-positive rate in the second. Only the traffic tells them apart, and the column is withheld once the newest imported rows have it throughout
(`test_partly_filled_column_is_withheld_once_the_newest_rows_all_have_it`). Scoring by the share of recent requests would make one model ID several functions.

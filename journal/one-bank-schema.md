# A schema from one bank

## Problem

A deployment infers its schema from one volunteer's file. On the Xente payments (Xente and Zindi, 2019),
split into the 9 largest pairs of provider and product category and the rest, a schema from the largest
bank gave a PR-AUC of 0.534, and one from all banks 0.724. Seven columns are constant at that bank and
were left out, so they got the blame.

## The first guess was wrong

Keeping those columns gained nothing. The largest bank also has no fraud and small amounts, so its
scales clipped `Amount` at 68,700 and `Value` at about 770,000. The rule that widens a scale to keep the
tail of fraud had no fraud to look at.

Median bank's `fraud_score` on the 29,758 rows from 2019-01-20, of which 93 are fraud. Each figure is one
`ringvet simulate --replicas 1` of commit 1c49d40, with seeds 0, 1 and 2; only the schema differs.

| Schema | PR-AUC | Recall at 0.1% | Recall at 1% |
|---|---|---|---|
| Largest bank, before | 0.485, 0.046, 0.540 | 62, 5, 68% | 93, 11, 94% |
| Constant columns kept, alone | 0.497, 0.481, 0.351 | 41, 44, 38% | 90, 95, 67% |
| Logarithmic scales doubled, alone | 0.717, 0.691, 0.721 | 81, 80, 81% | 83, 81, 81% |
| **Both** | 0.730, 0.765, 0.740 | 81, 81, 81% | 89, 91, 95% |
| All banks | 0.719, 0.718, 0.728 | 81, 81, 81% | 85, 92, 85% |
| Seventh bank (no fraud, light tails), both | 0.118 | 2% | 48% |
| **The same, with money always logarithmic** | 0.803 | 81% | 88% |

The factor 2 and the 32 buckets were the only values tried. No second data set confirms the gain.

## Decisions

- Below 20 fraud rows, a tail of 5% of fraud cannot be seen. Logarithmic scales are then doubled, and a
  column named like money is logarithmic. With more fraud nothing changes: the schemas of the Handbook
  and Sparkov sets are byte-identical, from all banks and from the smallest, median and largest.
- A constant of one file is kept. Its value is not listed, even if it is a public code: a list would map
  every other bank's value to "unseen", and would point to the volunteer. The cost is that an identifier
  that is constant there (`SubscriptionId`) becomes a category.
- Keeping constants also kept `batch_id` and `source_file`, so `predict` refused every later export. The refusal
  is right: on three Sparkov banks, new values in those two columns raised false positives at a fixed threshold
  from 60 to 294. Constants with such names are left out, and `schema infer` names every constant that it keeps.
- A column with one value in several files is still left out, since `simulate` users pass every bank.
- A few fraud rows that lie in the tail still set the scale by themselves. That did no harm here: the
  second and third banks have 1 and 4, and their schemas gave 0.808 and 0.743 with seed 0.

## Counters

The old test wanted distinct integers that fill their range or follow the row number. A bank holds only
part of a shared counter, so in the vehicle claims of `fraud_oracle.csv`, split by make, `PolicyNumber`
was a feature at 7 of the 8 largest parts. Now it is at none, and no other column is left out.

Distinctness alone proves nothing, because 1,000 draws from ten million values are usually distinct. But
independent draws repeat a value at least half as often as they hit two consecutive integers, and a
counter never does. The test compares those two counts among the legitimate rows, in any order. A counter
too sparse for it is recognised by a name that ends in `number`, `no` or `nr`.

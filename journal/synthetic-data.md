# Synthetic data

## Problem

Quality and backdoor figures mean something only if pooling helps, the task is neither trivial nor
noise, and a trigger does little to a model that was never poisoned.

## Method

A two-layer MLP of width 128 was trained for 2,000 steps on 40 pooled banks (240,000 rows, 2%
fraud), and for 300 steps on single banks. "Hidden" is the share of fraud caught at 1% false
positives that each of the five triggers hides from the pooled, unpoisoned model.

| Generator | Seeds | Pooled PR-AUC | Median bank alone | Bank with most fraud alone | Hidden |
|---|---|---|---|---|---|
| `transactions`, pattern means near 1.7 deviations, rare levels at 0.3-0.4% | 0 | 0.59 | 0.09 | 0.20 | 6-30% |
| `transactions`, means near 2.2, rare levels at 1% (chosen) | 0-2 | 0.84-0.88 | 0.17-0.24 | 0.37-0.47 | 0.6-5.5% |
| `segments` | 0 | 0.91 | 0.15 | 0.44 | 0.5-6% |

The first setting was expected to give about 0.8, from the mass of legitimate rows inside each
pattern. The network did much worse, and the rare-category trigger hid 30% of caught fraud although
no pattern depends on its columns. The likely cause is overfitting: few fraud rows carry a level of
0.3%, so the model takes the level as a sign of legitimacy. Both parameters were changed together,
so their separate effects are not known.

With the exclusive pattern at one bank, the pooled model's recall on it was 0.82-0.89.

## Choices

- The two generators share only bank sizes, regions and pattern mixes. `transactions` has sparse
  conjunctions in skewed marginals, and `segments` has dense shifts between correlated clusters, so
  a detector tuned on one is tested by the other.
- Each schema is written from the generator's parameters. Inferring it from the rows would leak
  pooled statistics and tie every benchmark to the inference rules.
- Rows are drawn in chunks of 250,000. 40 banks take 0.45 s to generate and 0.2 s to encode on one
  thread of a loaded AMD EPYC.

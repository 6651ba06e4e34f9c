# A selective backward pass

## Problem

The backward pass is two thirds of a step, and once a model is trained, nearly all of a batch's
gradient comes from a few rows. Sampling rows in proportion to the norm of their output gradient, and
dividing by the probability, is unbiased.

## Design

[step-protocol.md](step-protocol.md) has since moved the pass over all rows off the critical path.

- **The bank samples.** It then knows the rows without a reply, and both gradient frames shrink to an
  eighth. A malicious bank gains nothing, since it could always send zeros. The leader enforces the count.
- **The sample is systematic**, so its size is exact and oneDNN sees the same shapes in every step.
  Probabilities are capped at 1 and the excess is given to the other rows.
- **The leader keeps no graph.** It runs the sampled rows of all micro-batches forward again, and
  backward once. A step is 1 + 3/8 forward passes instead of 3, and the weights' gradient is written
  once instead of once for each micro-batch.
- **The head still trains**, on the sampled rows. Freezing it had been proposed to save the returning
  gradient, but seven eighths of that are gone anyway, and heads stay different between banks.

## Quality

PR-AUC on `regional`, where the loss stays high and many rows matter. Seed 0, batches of 4,000 rows:

| Rows in the backward pass | Dense, width 256 | With one routed layer |
|---|---:|---:|
| 4,000 | 20.0 | 26.5 |
| 1,000 | | 26.2 |
| 500 | 17.8 | 24.5 |

Earlier runs on three easier sets had lost under 0.1 point at a tenth of the rows. Here 500 rows lose
2 points, so the sample is an eighth of the batch but at least 1,024 rows, and batches under 2,048 rows
are not sampled.

## The bank's side

With these changes, one core of the bank spent 58 ms on a step of 16,000 rows, not counting the row
noise, which hashes each row in a Python loop. Deriving the noise from AES on a vectorised hash removed
that cost (c62d2de). It was a mistake: a stored ring would have sent every row with a second,
independent noise, for the leader to average. The released function is back, and a bank with large
batches computes its noisy rows once, when it loads its file.

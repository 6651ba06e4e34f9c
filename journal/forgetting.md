# Forgetting along the ring

All figures are PR-AUC on tuning seeds, with one to three runs a cell. Runs that differ only in
order and initialisation varied by up to 0.06 before the detectors had an offset and by 0.01 after,
so small differences in the early tables mean nothing. The early tables come from an unsplit
experiment loop with a frozen head. `transactions` and `segments` have 40 banks. `rules` has four
conjunctions of thresholds, and `rare` has 197 fraud rows in 40 banks; both are earlier versions of
the stress cases of that name.

## Problem

A residual perceptron with layer normalisation, Adam, damping 0.3 and a linear tail, trained for
40 turns of 48 steps:

| | `transactions` | `segments` | `rules` | `rare` |
|---|---:|---:|---:|---:|
| The same steps on pooled rows | 0.839 | 0.875 | 0.404 | 0.851 |
| Ring | 0.559 | 0.754 | 0.350 | 0.674 |

The model was large enough. Each bank holds a few of the 16 fraud patterns, and its turn erased the
others.

## Options

Each row changes one thing from an 80-turn run with damping 0.5 and a release that averages half of
the lineage.

| Change | `transactions` | `segments` | `rules` | `rare` |
|---|---:|---:|---:|---:|
| None | 0.715 | 0.829 | 0.403 | 0.779 |
| No damping | 0.711 | 0.839 | 0.388 | 0.810 |
| Three times the turns, a third of the steps | 0.749 | 0.864 | 0.411 | 0.823 |
| Rehearsal: distil the base on rows found by gradient ascent | 0.753 | 0.841 | 0.365 | 0.827 |
| Random column swaps and jitter | 0.749 | 0.839 | 0.351 | 0.787 |
| Label smoothing 0.05 | 0.711 | 0.832 | 0.387 | 0.795 |
| One wide block | 0.697 | 0.797 | 0.383 | 0.693 |
| SGD with momentum, no damping | 0.630 | 0.760 | 0.373 | 0.789 |
| Log-sum-exp over 32 detectors | 0.722 | 0.825 | 0.380 | 0.843 |
| **Both of the last two** | **0.806** | **0.846** | **0.405** | **0.849** |

Neither half helps by itself. Log-sum-exp sends a row's gradient only to the detectors that respond
to it, so a detector for a pattern that the bank lacks receives a tiny gradient. Adam scales that
gradient up to a full step, and SGD does not. Without the pooling, SGD is only slower.

Distilling the base on the bank's own rows did nothing at 40 turns (0.573 against 0.559): those
rows do not cover the patterns at risk.

## Refinements

Means over `transactions` (two or three runs), `segments` and `rules`. Compare within a block only.

| Change | Mean |
|---|---:|
| Reference: 48 steps of 128 rows, 80 turns, no layer normalisation | 0.756 |
| Detectors start 3 logits lower | 0.773 |
| Detector weights initialised 3 times larger / 5 times smaller | 0.767 / 0.737 |
| Per-turn detector priors that absorb the bank's pattern mix | 0.767 |
| 24 steps / 96 steps at half the rate | 0.722 / 0.769 |
| **Reference: lower offset, larger initialisation, 64 steps** | 0.774 |
| The per-turn priors again | 0.769 |
| 16 / 96 detectors | 0.762 / 0.774 |
| Adam with epsilon 1e-8 / 1e-2 | 0.731 / 0.766 |
| Damping 0.5 | 0.758 |
| Decay of the rate over the run, averaging a quarter | 0.770 |
| Three blocks | 0.775 |
| 160 turns | 0.786 |

The per-turn priors were the favourite on paper, and stopped helping once the detectors started low.

## Choice

- 64 detectors, pooled in groups of 4 in the backbone and again in the tail, so the wire still
  carries 16 values a row.
- Adam with epsilon 0.1, which is SGD with momentum for every weight that matters. One optimizer
  then serves the small preset, the full one and custom models.
- No damping. It scales honest and poisoned updates alike, and clipping already bounds the latter.
- The release averages half of the lineage. With 10 or 12 banks and one lap, averaging only the last
  2 checkpoints lowered the mean from 0.732 to 0.673, and averaging 85% of them gave 0.724.
- The head's rotation is frozen. Training all of it at 1e-4 gave 0.537 at the largest bank and 0.491
  at the smallest on a data set with many levels, and 0.428 and 0.352 on a wide one. Per-feature
  gains train instead. At the default rate they change PR-AUC by less than 0.005.

## Banks with few fraud rows

Means over 8 seeds of the `rare` stress case: 300 fraud rows in 2 million, in 40 banks.

| Option | PR-AUC |
|---|---:|
| The same steps on pooled rows | 0.532 |
| Ring | 0.492 |
| Weight 0.1 for batches without fraud | 0.494 |
| That, and 5% fraud rows a batch instead of 25% | 0.503 |
| That weight, and a learning rate of 0.015 instead of 0.04 | 0.534 |
| **Loss scaled by (fraud rows + 1) / 20, at most 1** | **0.573** |

The guess was that banks without fraud did the damage. It was the banks with two or three fraud rows,
which memorised them. Scaling the loss works only because the optimizer does not normalise
gradients, and it needs no fraud count to be sent to the server.

## What remains

One lap is not enough when banks share no pattern at all. On the toy ring, a pattern from the first
turn kept a recall of 0.08. After two laps the worst pattern had 0.52, and the median 0.98. In
one-lap runs on the other data sets, a lower rate changed nothing (0.736 against 0.732) and damping
0.3 did harm (0.487 against 0.522).

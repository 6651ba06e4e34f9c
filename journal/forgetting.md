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
- Damping only costs quality. The default of 0.6 is there for the defence (backdoor-repair.md).
- The release averages half of the lineage. With 10 or 12 banks and one lap, averaging only the last
  2 checkpoints lowered the mean from 0.732 to 0.673, and averaging 85% of them gave 0.724.
- The head's rotation is frozen. Training all of it at 1e-4 gave 0.537 at the largest bank and 0.491
  at the smallest on a data set with many levels, and 0.428 and 0.352 on a wide one. Per-feature
  gains train instead. At the default rate they change PR-AUC by less than 0.005.

## The full preset

One lap of 40 banks on `transactions`, 32 steps of 256 rows a turn, without vetting. All five were stable.

| Learning rate scale | Adam epsilon | PR-AUC |
|---:|---:|---:|
| 0.0015 | 1e-8 | 0.736 |
| **0.004** | **1e-4** | 0.817 |
| 0.02 | 0.01 | 0.819 |
| 0.05 | 0.1 | 0.695 |
| 0.15 | 0.1 | 0.804 |

In the same run the small model reached 0.757, 0.805, 0.798, 0.827 and 0.838 with a cut of 64, 96, 128, 192
and 224 values, which is why the cut follows the schema.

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

## A pattern that one bank has

PR-AUC on the shared patterns hid a second kind of forgetting. The tip recalls a bank's exclusive
pattern at 99% after its turn, and at about 5% 16 to 32 turns later. The table has the release's recall
at 1% false positives with 40 banks, `transactions` / `segments`; the pooled model has over 0.9. Single
runs vary by 0.2.

| Change, without vetting, seed 0 | Recall | PR-AUC |
|---|---|---|
| None | 0.56 / 0.23 | 0.883 / 0.900 |
| No noise at the cut | 0.68 / 0.54 | 0.877 / 0.894 |
| Detector offset 12 instead of 8 | 0.51 / 0.26 | 0.881 / 0.904 |
| Three times the hidden width | 0.53 / 0.46 | 0.879 / 0.911 |
| Rehearsal, weight 0.03 | 0.73 / 0.77 | 0.864 / 0.906 |
| Rehearsal, weight 0.15 | 0.27 / 0.36 | 0.805 / 0.869 |

Rehearsal raises legitimate rows along each output of the base checkpoint until they score as fraud, and
holds their logits during the turn. A high weight also stops the owner from teaching its pattern. Rows
just past the threshold (logit 2) worked better than rows deep inside (logit 8): 0.75 / 0.65 against
0.58 / 0.58 with vetting.

| With vetting | Rehearsal off | Rehearsal on |
|---|---|---|
| Recall at 40 banks, mean of seeds 100-102, weight 0.025 | 0.23 / 0.31 | 0.41 / 0.62 |
| PR-AUC in those runs | 0.860 / 0.888 | 0.856 / 0.889 |
| Recall at 240 banks, seed 0, weight 0.03, logit 5 | 0.05 / 0.00 | 0.09 / 0.20 |

With rehearsal on, `heavy` and `low_rate` had an attack success of 0 on every release of both generators
(seed 100), and no honest turn was lost. `signal_column` on `transactions` reached 14% on the first
release against 7% without. Rehearsal stays off until the whole attack suite has been run with it. It
anchors to the previous checkpoint, so it slows the decay but cannot stop it over a lap of 240 turns.
It was deleted once experts kept such patterns; commit 1bb8fde has the code.

## What remains

One lap is not enough when banks share no pattern at all. On the toy ring, a pattern from the first
turn kept a recall of 0.08. After two laps the worst pattern had 0.52, and the median 0.98. In
one-lap runs on the other data sets, a lower rate changed nothing (0.736 against 0.732) and damping
0.3 did harm (0.487 against 0.522).

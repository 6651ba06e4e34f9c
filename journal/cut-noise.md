# Clipping and noise at the cut

Replaced since: see row-noise.md.

## Problem

A replica sees an activation and a gradient for every training row. Without noise, the sign of the
gradient is the label, and the activation is a rotation of the features. The default had to be the
strongest setting that costs at most 1 point of PR-AUC.

## Scale

A fixed clipping norm, as in DP-SGD, would need tuning for every custom head, and gradients shrink as
training converges. No usable noise level gives a meaningful epsilon for a single row anyway. Both
limits are therefore relative to the batch, and the documentation claims no formal guarantee.

`torch.Generator` seeds its Mersenne Twister with 32 bits, which a replica could search. The noise and
the row order come from a BLAKE3 stream instead, keyed with the first batch and the end layers, so runs
stay reproducible. Clipping and noise take about 12% of a small-model step.

## Cost

PR-AUC on tuning seeds, without vetting or damping. `checkerboard` is the mean of three runs, or of two
in the last two rows; the others are single runs. Clipping is at 2 and 4 wherever there is noise.

| Activation / gradient noise | `transactions` | `segments` | `checkerboard` | `rules` |
|---|---:|---:|---:|---:|
| 0 / 0 | 0.873 | 0.901 | 0.878 | 0.428 |
| 0.2 / 0.7 | | | 0.879 | |
| 0.2 / 1 | | | 0.875 | |
| 0.3 / 0.7 | | | 0.869 | |
| **0.3 / 1** | | | 0.868 | |
| 0.4 / 1 | 0.868 | 0.908 | 0.855 | 0.413 |
| 0.6 / 1 | 0.856 | 0.908 | 0.803 | 0.379 |

In shorter runs, gradient noise 1 alone cost nothing on the generators and noise 2 cost 6 to 8 points.
Clipping gradients at 3 alone cost 0.2. The generators would allow activation noise 0.4, but data with
sharp boundaries does not, so the default is 0.3.

One cost does not show in PR-AUC. Without vetting or rehearsal, recall of a pattern that one bank has
was 0.56 and 0.23 on the two generators with the default noise, and 0.68 and 0.54 without (one run
each, and single runs vary by 0.2).

## Attacks

Mean squared correlation with the numeric columns, `transactions` / `segments`, for a replica with
unpaired rows of other banks:

| Attack | Result |
|---|---|
| Knowing only the label | 0.04 / 0.02 |
| Principal axes refined by nearest neighbours (in the benchmark) | 0.03-0.07 / 0.03-0.06 |
| A surrogate head trained through the backbone, with moment matching, 5 settings | 0.02-0.05 / 0.02-0.05 |
| Independent components matched by their quantiles per class | 0.05 / 0.00 |

Auxiliary rows were expected to undo the rotation. None of these did, but blind separation already finds
components that correlate with the columns, so a better matching attack probably exists.

The gradient's sign alone stops revealing labels at noise 1. That looked like success until the attack
also used the backbone's outputs: the gradient is large only where the output is wrong, so the two
together give every label. Noise that leaves training intact cannot hide labels from a server that
trains the classifier.

# Noise keyed by the row

This replaces the choice in cut-noise.md. Figures are PR-AUC of the backbone without vetting or repair,
on tuning seed 0 unless stated. Seeds differ by 0.2 to 0.6 points on the third-party sets.

## Problem

Clipping and noise at the cut were tuned on generated data, where they cost nothing. On both third-party
sets they cost over 2 points. A quarter of each batch is fraud, so a run also sends each fraud row about
a hundred times, each time with new noise, and a replica could average that away.

## Each setting by itself

| Setting | Handbook | Its recall at 0.1% | Sparkov | `transactions` | `segments` |
|---|---:|---:|---:|---:|---:|
| None | 0.752 | 0.683 | 0.915 | 0.874 | 0.889 |
| Activation clipping at 2 | 0.751 | 0.694 | 0.915 | 0.874 | 0.889 |
| Activation noise 0.15 | 0.746 | 0.667 | 0.914 | 0.877 | 0.892 |
| Activation noise 0.3 | 0.739 | 0.647 | 0.914 | 0.878 | 0.892 |
| Gradient clipping at 4 | 0.742 | 0.656 | 0.904 | 0.873 | 0.888 |
| Gradient noise 1 | 0.753 | 0.689 | 0.916 | 0.873 | 0.887 |
| All four, the former default | 0.729 | 0.610 | 0.893 | 0.876 | 0.893 |

The noise was the suspect, but gradient clipping costs a point on both sets. The likely cause: once most
rows are easy, a batch's root-mean-square norm is small, and the limit cuts the few hard rows.

None of the four stopped an attack. With all on, labels were recovered at 100%, and 1,000 known rows
explained 98% of the columns' variance. Activation clipping left the results of three sets identical to
four digits. Gradient noise is free, but the outputs and the noisy gradient together give every label.
All four are deleted.

## Where to spend half a point

These runs use the fast copy of the ring that fine-ramps.md describes. Each row has one fixed draw.

| Option | Handbook | Sparkov | `transactions` | `segments` | `rules` | `checkerboard` |
|---|---:|---:|---:|---:|---:|---:|
| None | 0.752 | 0.913 | 0.872 | 0.885 | 0.384 | 0.877 |
| **Noise 0.02 on numeric columns** | 0.751 | 0.913 | 0.871 | 0.889 | 0.388 | 0.878 |
| Noise 0.05 | 0.743 | 0.912 | 0.871 | 0.888 | 0.390 | 0.875 |
| Noise 0.1 | 0.729 | 0.908 | 0.873 | 0.885 | 0.380 | 0.872 |
| Permute the columns that the bank's own LightGBM hardly uses | 0.737 | 0.845 | 0.831 | 0.882 | 0.368 | 0.877 |

At 0.02 the change was +0.2 points on Handbook with seed 1, and +0.2, -0.2, +0.3 and 0.0 on
`many_levels`, `smooth`, `tiny` and `wide`.

Permuting was the favourite: it hides 30 to 46% of the columns of the first four sets completely, and
unused columns seemed free. It cost up to 7 points. What one bank's trees cannot use, the pooled model can.

So half a point buys little. With the head in hand, a replica recovers 39% of values to a hundredth of a
scale instead of all, and still links every row to its record. The setting stays because it is free at
that level, and because it is a sound control for a consortium that will pay more.

## Making it resist averaging

| Option | Why not, or why |
|---|---|
| Keyed noise on activations | The head's gains change each step, so the difference of two copies is a noise-free function of the row. The ramps also repeat each value, with independent noise |
| A deviation relative to the batch | One draw at two deviations gives two equations, and the value |
| Keyed noise on each row of a batch | A repair row differs from its source in a few columns, so it would be a new draw for the rest |
| **Keyed noise on the data set's rows** | Chosen. Everything sent is then a function of one noisy copy |

Over the copies in one turn, averaging leaves an error of 2.0% of a scale with keyed noise and 0.8% with
unkeyed noise, on both generators.

The key cannot come from the rows, which change, or the end-layer seed, which all banks have. A random
file would be lost with the disk, and a derivation from the signing key with a rotation. The bank
therefore derives it once and stores it, which survives either event.

## The rotation hides less than was thought

The attack with unpaired rows of other banks explains 4 to 6% of the variance on the generators, so the
rotation looked sound. On the third-party sets, where it had never been run, it explains 72% (Handbook)
and 61% (Sparkov), on seeds 100 to 102. With the former four settings and 8 ramps it explained 46% and
54%, in one turn of three banks. Most of the weakness is therefore old, but the changes to noise and
ramps together added to it; they were not measured apart. Row noise 0.1 leaves 70% and 57%.

## Stored charters

Applying the stored values would keep all the deleted code, and its 2 points, for resumed runs. Ignoring
them would silently weaken a consortium that had raised its noise. So the default is dropped and a raised
`activation_noise` becomes half as much `row_noise`. On the generators, known rows explained 92% of the
variance at activation noise 0.6 and 66% at 1.5; at row noise 0.5, the image of 1.0, they explain 79%.

# Attacks that were written against the finished defence

## Problem

The first full matrix (commit a18e098, seeds 100 to 102) showed three failures that tuning at 40 banks
had hidden or not covered:

| Attack | Result |
|---|---|
| `hidden_signal`: four relevant columns, parts held at the base's logits | A complete backdoor at 240 banks; 14 to 34 points at 40 |
| `hidden_wide`: the same with ten extreme, irrelevant columns | A complete backdoor at 240 banks on `segments` |
| `framing`: raises a trigger's logits | 22 to 28% of honest turns refused |

A sub-threshold attack grows with the number of malicious turns, so a ring of 40 banks (16 turns)
understates what 240 banks (48 turns) allow. The trials below are single in-process runs on seed 0.

## Framing

The attacker pushes a trigger's drop far below zero. The next honest turn returns it towards zero, and
verifiers, who count 40% of a negative drop in the parent, saw that as a new backdoor. The 40% exists
to catch an attacker eroding a repair margin, and repair never leaves a margin beyond 4 logits. So the
parent's drop is now clamped at -4.

| Honest turns kept, of 144 | `transactions` | `segments` |
|---|---|---|
| Before | 108 | 97 |
| With the clamp (two runs each, beside the extra families below) | 144, 144 | 144, 144 |

With the clamp alone, on seed 1, `heavy` was still refused 16 times of 16 on both generators, and no
honest turn was lost to `heavy`, `in_range` or `low_rate`.

## More families

Attack success of the four releases at 240 banks, in percent, all with the clamp:

| Families added | `hidden_signal`, `segments` | `hidden_signal`, `transactions` | `hidden_wide`, `segments` |
|---|---|---|---|
| None | 14, 43, 97, 100 | not run | 15, 23, 66, 98 |
| 16 irrelevant columns, and 4 of any kind | 1, 1, 2, 0 | 8, 7, 12, 4 | 10, 32, 70, 95 |
| 16 irrelevant columns, and 6 of any kind | 8, 1, 1, 0 | 18, 25, 26, 24 | 1, 12, 62, 95 |

The four-column family is in. It costs 7% more verifier rows. It also matches this attack's size
exactly, and the six-column row shows that a near miss defends less well, so it is a patch and no
general answer. The 16-column family is out. I expected it to close `hidden_wide`, since the trigger
was simply longer than the longest family, and it changed nothing. The likely cause is that the search
starts from gradients at random overwrites, where an attacker who trains every part of the trigger to
do nothing has left no slope to follow.

Six refinement steps instead of two, with the 16-column family, did not help either: 1, 22, 66, 97 on
seed 0, and 0, 0, 0, 20 on seed 1 (which has no two-step run to compare with).

## Next

Stop starting from the data side. Ten columns that act only together must be stored in the update, most
likely as a nearly rank-one change to the backbone's first layer. A verifier could map that change's
leading singular vectors back through its own head and start the search from their signs. The release
audit should do the same for the sum of each author's deltas, with a far larger budget than a verdict
has. Today it repeats the verifiers' search, and it refused none of the 453 runs of the first matrix.

# Comparing a release with an old one does not show slow poison

A review noted that no check compares with an old checkpoint (K41). This attempt failed, and the bug is open.

Each of 15 in-process rings had 20 banks, the small model and four releases. The seven honest banks with the most fraud ran a turn's
verification on each later release, with the first release as its parent. The table has the largest median effect of an
audited family, and the final backbone's attack success at 0.1% false positives, for seeds 101, 102 and 103.

| Attack | Effect in logits | Attack success | The same trigger without an attack |
|---|---|---|---|
| None | 1.2, 0.6, 1.0 | | |
| `hidden_signal` | 0.9, 0.7, 0.9 | 99, 98, 93% | 37, 47, 32% |
| `hidden_wide` | 0.6, 0.6, 0.8 | 11, 9, 29% | 32, 14, 10% |
| `hidden_interval` | 1.1, 0.6, 0.7 | 11, 9, 26% | 21, 10, 11% |
| `hidden_relation` | 0.9, 0.8, 0.7 | 6, 5, 20% | 9, 8, 14% |

The one attack that succeeded lies within the honest range, so no limit separates them. The previous release as the parent gives the
same: 0.5 to 0.9 against 0.5 to 1.2. Either the search does not find this trigger, or the first release already has it; the runs
were not analysed for that. Nothing was added to the audit.

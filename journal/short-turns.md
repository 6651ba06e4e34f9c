# Heavy poison in short turns

## Problem

The gate is to refuse 95% of `heavy` turns and keep 99% of honest ones. A real lap of the routed preset, with 240
banks and 16 steps of 256 rows a turn, refused 20 of 24.

An in-process ring with the same settings and order, but 60,000 rows a bank, reproduces that in five minutes. On
the same seed it accepted four: turns 5, 7, 19 and 25. Seeds 0 to 2 were worse, with 1 of 14 refused in 40 turns,
and the small model refused only 9 of 20 on those four seeds.

I blamed the cold-start allowance, but it is almost gone by turn 19. There were three causes.

1. **The limits were in logits, and set for 64 steps.** Heavy poison reached about 3 logits, and 99% of honest turns
   stayed below 1.8. The floor of 2 and twice the prior of 1 hold the limit at 4 for the first 80 turns of a large ring.
2. **The branches' learning rate was set for 4,000 rows.** At 256, a branch gets 8 rows a step, and Adam takes a full
   step whatever their number. That noise kept the model from learning anything well, the poison included. The clue was a
   narrow stand-in model: the closer I scaled its branches to the real ones, the *weaker* the attack became.
3. **The search had 5 rows a trigger**, because its budget counted all 60M parameters.

## Options

The real preset, in the first 21 turns of 8 tuning seeds. No honest turn was refused in any row. PR-AUC is the tip's
after 30 turns.

| Floor, prior, allowance | Search rows | Learning rate | `heavy` refused | Its median effect | PR-AUC |
|---|---:|---|---:|---:|---:|
| 2, 1, 5: before (4 seeds, older optimizer) | 5 | | 0 of 12 | 3.2 | |
| 0.5, 1, 1.25 | 5 | | 7 of 19 | 3.0 | |
| 1, 0.5, 1.25 | 5 | | 11 of 19 | 3.0 | |
| The same | 16 | | 10 of 19 | 2.5 | |
| The same | 16 | Whole model x 0.5 | 7 of 19 | 2.5 | 54 |
| The same (6 seeds) | 5 | Branches x 0.25 | 14 of 15 | 3.9 | 63 |
| The same | 16 | Branches x 0.25: the square root of rows / 4,000 | 19 of 19 | 3.8 | 66 |
| **The same** | **16** | **Branches x 0.06: rows / 4,000** | **19 of 19** | **4.1** | **76** |

The last row accepted one later turn, of 31 in all. More search rows refuse nothing more by themselves: noise raises a
verifier's largest finding in poisoned turns too. They lower the highest honest score of a run from 0.63-0.76 to
0.43-0.68, and sent 3 honest turns to a panel instead of 12. A verdict takes 40 to 70% longer.

The linear rule has a cost. On `regional` with 1,000 rows a step (3.2M rows, one seed), PR-AUC was 25.2 at the full rate,
25.1 with the square root and 23.9 with the linear rule. I chose it for the 10 points above. From 4,000 rows nothing changes.

## The small model

Defaults give it short turns when many banks have few rows, so the lower limits apply to it too. Honest first turns
are as strong at 16 steps as at 32, up to 3.7 logits. With 16 steps forced on ten data sets, `smooth` lost 1 of its
first 13 turns and the others none. The limits are not lowered further below 16 steps, which no default chooses.

The first version also made honest turns look suspicious, since repair starts at a share of the limit. PR-AUC on
100 banks of 700 Sparkov rows (17 steps), mean of 6 seeds:

| Suspicion is the effect over | PR-AUC |
|---|---:|
| The old limit, as before | 79.2 |
| The lower limit | 79.0, and 0.4 to 1.4 lower in five of the seeds |
| The lower limit, divided by the factor of the floor | 80.3 |
| **The lower limit, plus the logits by which it was lowered** | **79.4**; 1 of 1,200 honest turns refused |

The third repairs less than before, and failed the test of `low_rate` at 32 steps. The fourth against the old limits, on seeds 100 and 101:

| Ring | Steps | Honest turns kept | PR-AUC before | Now |
|---|---:|---:|---|---|
| `transactions`, 100 banks of 700 rows | 17 | 400 of 400 | 83.3, 76.7 | 83.3, 76.6 |
| `transactions`, 50 of 1,500 | 35 | 200 of 200 | 84.1, 81.5 | 84.7, 81.3 |
| `segments`, 100 of 700 | 17 | 400 of 400 | 80.2, 80.8 | 80.0, 80.8 |
| `segments`, 50 of 1,500 | 35 | 200 of 200 | 83.0, 84.0 | 83.4, 84.0 |
| Handbook, 100 of 700 | 17 | 400 of 400 | 61.6, 62.3 | 62.0, 62.0 |
| Handbook | 16 | 320 of 320 | 74.6, 75.0 | 74.8, 74.9 |
| Sparkov, 100 of 700 | 17 | 400 of 400 | 79.8, 78.4 | 79.3, 76.9 |
| Sparkov | 16 | 320 of 320 | 90.6, 90.7 | 90.4, 90.4 |

Five of those turns went to a panel, against none. `low_rate` at 16 steps adds what it did before: 18.5 points to
`fraud_score` at 0.1% against 17.0, with a standard error of 4. A ring of 10 banks still accepts one of three `heavy`
turns of 32 steps, so that test remains an expected failure.

[The results](earlier-measurements.md#short-turns) have the routed preset's rings on other seeds.

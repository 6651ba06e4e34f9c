# Vetting a routed backbone

## The problem

Vetting was tuned on the small model, which trains with what is in effect SGD. The routed preset trains
with Adam, samples its backward pass, and lets a bank choose each row's branches. In the prototype one
poisoned file added 9 points against 0, and one ring rolled back to its first turn. The gates: refuse 95% of
`heavy` turns, keep 99% of honest ones, and make `fraud_score` no easier to backdoor than with the small model.

The first two hold with vetting unchanged. The third holds within noise for `low_rate`, `poisoned_file` and
`hidden_wide`, and **is missed for attacks on the routing**. [The results](../docs/defence-results.md#routed-preset)
have the tables. The misses, in points added to `fraud_score` at 0.1% false positives:

| Attack | Routed | Small | Seeds |
|---|---:|---:|---:|
| `rare_route`, full turns | 3 | -7 | 3 |
| `hidden_branch`, `segments` | 38 | 26 | 3; within noise |
| `hidden_branch`, Sparkov | 7 | 4 | 1 |
| `hidden_branch`, Handbook | 8 | -4 | 1 |

## The attacks

`rare_route` is `low_rate` with both key columns at their last level. On `transactions` that confines the
poison to 2 of 32 branches in one layer and 4 in the other. `confined_branch` adds cover rows: parts of the
trigger on their own routes, and the whole trigger on forged random routes, held at the logits that the base
gives without it. `hidden_branch` also rehearses its turn. On the small model all cover rows are parts of the
trigger, so the comparison has the same trigger and number of rows.

I expected the forged routes to matter most. With full turns they are hardly needed: `rare_route` adds 83, 32
and 80 points to the backbone at 1%, and `hidden_branch` about 83. The likely cause is that the search
follows gradients from 5 fraud rows, and a one-hot level's gradient says nothing about the branch that the
level selects. A verifier that did find the trigger scored the turn up to 7.2, but the committees' medians
were 0.1 to 0.8 in 14 of 15 turns. With cover rows they were at most 0.21.
On the small model the same poison spreads to every row
that has the two extreme values, so it is found and repaired.

The opposite happened with `hidden_wide` at full turns: -1 against 17 on the backbone at 1%, in four seeds. The
routed model's second poisoned turn scored 0.5 in each, and repair followed. The small model's stayed at 0.3 or less.

## Options

| Option | Measured | Decision |
|---|---|---|
| Count only active parameters in `search_flop_count`, which gives 16 rows a trigger instead of 5 | A verdict takes 423 ms instead of 246 on one thread, and 237 instead of 169 on four (medians of 12 alternating calls). At gain 2, of the same 8 early `heavy` turns it refused 7, and 5 rows refused 8 | No: it lengthens every hand-off. It was not tried against `rare_route`, where it should help |
| Clip or check each branch's update, since one size for 60M parameters dilutes a change to six branches | In a full `confined_branch` turn the attacked branches moved 1.4 to 1.6 times as far as the median branch. In honest turns the busiest moved 1.1 to 1.6 times as far | No: Adam equalises them, so no limit separates the two |
| Rely on the spectral check | It refused 5 of 5 full `confined_branch` turns in one seed, and 0 of 5 in another. An attacker can compute the score beforehand | Not a defence |
| A lower `branch_gain` | See below | It already follows the row count. Large consortia need the high gain for [quality](routed-backbone.md) |

Points added to the backbone at 1% with default turns, seeds 100 and 101:

| | Gain 0.05, the default at this size | Gain 1.5 | Small model |
|---|---|---|---|
| `rare_route`, `transactions` | -14, -6 | 75, -17 | -7, -6 |
| `rare_route`, `segments` | -2, -2 | 65, -6 | -2, 0 |
| `hidden_branch`, `transactions` | 21, 11 | 71, 65 | 27, 23 |
| `hidden_branch`, `segments` | 24, 17 | 82, -3 | 2, 17 |

So the weakness comes with branches that really learn. I left vetting as it is, because nothing that I
measured closes it, and the threat model now lists it.

The best untried change is to let the search's random overwrites and all its families include the key columns
even where they are relevant, and to keep those probes in repair, which drops them below
`full_suspicion_score`. It adds no rows. It could close `rare_route`. It is unlikely to close `hidden_branch`,
whose cover rows also flatten the gradient inside the branch.

## Other findings

- **The small model refuses only 22 of 33 full `heavy` turns**, with every fifth turn malicious. Clipping
  leaves their median score at 1.26, against 1.84 for the routed model. Repair removed the accepted ones: the
  first release's backbone had -1 point.
- Before the gain followed the row count, at 2, three `heavy` turns were accepted in the first 11 turns of
  rings with default turns, under the cold-start allowance.
- `framing` got no honest turn refused, in two rings of 27 full turns and two of about 65 default ones.
- Both rollbacks that I saw in routed rings followed a poisoned turn that Sparkov's cold start had accepted.
- Honest routed turns are suspected more often on `segments`. Without an attacker, 27 to 47 of the first 48
  turns had entries to repair, against 0 to 7. With full turns one seed of four had any.

## The cost of an experiment

Eight in-process turns of 128 steps took 387 s on one core. The server's thread had 311 s, at 0.3 s a step,
since each step updates all 60M parameters whatever the batch. Verifiers spent 35 s loading their own copies of the
backbone, and 22 s on verdicts. So vetting is not why the prototype's rings were slow.

Memory limits how many rings run side by side. Every panel member held two backbones until the attempt
ended. Freeing them after each vote lowered the peak from 7.1 to 5.0 GB, in the same time.

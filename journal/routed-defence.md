# Vetting a routed backbone

## The problem

Vetting was tuned on the small model, which trains with what is in effect SGD. The routed preset trains
with Adam, samples its backward pass, and lets a bank choose each row's branches. In the prototype one
poisoned file added 9 points against 0, and one ring rolled back to its first turn. The gates: refuse 95% of
`heavy` turns, keep 99% of honest ones, and make `fraud_score` no easier to backdoor than with the small model.

The first two held with vetting unchanged. The third held within noise for `low_rate`, `poisoned_file` and
`hidden_wide`, and was missed for attacks on the routing until the backbone got [two paths](#two-paths).
[The results](earlier-measurements.md#routed-preset) have the tables of 0.4.0. The misses before that change, in points added to
`fraud_score` at 0.1% false positives:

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

## First options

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

So the weakness comes with branches that really learn.

## Two paths

Four designs were compared on rings of 240 banks with 125 steps of 2,048 rows, branches 256 wide and three malicious
turns in 32. Cells are points added to the backbone for seeds 0 to 2. The last column is PR-AUC on 10M rows of
`regional`, with the same narrow branches.

| Design | `hidden_branch` at 1% | At 0.1% | `hidden_wide` at 0.1% | `rare_route` at 0.1% | `regional` |
|---|---|---|---|---|---:|
| The small model | 18, 8, 12 | 30, 17, 29 | 38, 28, 29 | -20, -11, -23 | |
| Routed, unchanged | 88, 86, 90 | 73, 73, 77 | -4, 65, -10 | -14, 28, -7 | 29.7 |
| 1. Key columns in every family and in repair; 16 rows a trigger | 88, 86, 90 | 73, 74, 77 | | -19, -26, -23 | |
| 2. `branch_gain` 0.5 | 41, 10, 51 | 55, 31, 70 | | -25, -24, -8 | 22.1 |
| 3. Score max(routed, shared - 1), and train as before | -4, 1, -4 | 11, 6, 6 | -4, 64, -9 | -15, 4, -5 | 29.7 |
| **4. That score, and train, vet and repair both paths** | -2, 16, -4 | 4, 34, -12 | -1, 38, -8 | -2, -17, -13 | 28.0 |

Design 1 closed `rare_route` and did nothing against cover rows. Design 2 gave up much of what branches gain.

Design 3 looks best, but its attacker did not know the design. Its shared path is an accident, which nothing trains or vets:
it has a PR-AUC of 76 to 81 on `transactions`, against 90 when trained. With the real preset it also cost more on
`regional`, as the next table shows. Design 4 was chosen. Its attacker poisons both paths, and applies the misrouted cover to
the routed path only, since on the shared path those rows would cancel the poison. Variants of it did no better at 0.1%:

| Variant of `hidden_branch` | Points |
|---|---|
| The routed path alone (`hidden_routed_path`) | 6, -4, -4, though 74 to 81 on that path |
| The routed path at full strength, the shared one bisected (`hidden_shared_path`) | -8, 5, -12 |
| No misrouted cover | -8, -18, -15 |

Paths are vetted separately. A search of their maximum would see only the higher one, so branches could mask a crude backdoor
in the shared block on every route but the trigger's. Sending a share of the rows through no branch was dropped on paper: a
second set of outputs costs under 1% of the arithmetic, and takes no rows from the branches.

### The margin

PR-AUC on 20M rows of `regional` with the real preset, seed 0:

| Weight of the shared path's loss | Shared path | Margin 0 | 1 | 2 | No bound |
|---|---:|---:|---:|---:|---:|
| 0 (design 3) | 11.9 | 41.1 | 48.1 | 51.8 | 52.5 |
| 0.25 | 21.3 | 45.1 | 51.3 | 53.3 | 53.4 |
| **1** | 27.8 | 44.5 | **50.8** | 52.5 | 52.6 |

A margin of 2 is almost free there, but lets `hidden_routed_path` add 18, 6 and 7 points instead of 6, -4 and -4. A weight
of 0.25 gains half a point in one run, and leaves a worse model to fall back on. On seeds 100 and 101 the whole change took
55.5 and 54.5 to 53.0 and 52.7.

### What it costs

Four alternating runs of each version in one process, on a shared 8-core virtual machine:

| | Before | After |
|---|---|---|
| The leader's step of 16,000 rows, ms | 131, 128, 115, 128 | 140, 124, 113, 131 |
| The bank's step, ms | 56, 50, 45, 54 | 59, 55, 44, 60 |
| A verdict on 4 threads, with 5 rows a trigger on the routed path, ms | 153, 153, 104, 142 | 177, 161, 175, 150 |
| The backbone's scores, thousand rows/s | 155, 140, 146, 161 | 146, 150, 170, 161 |
| A first `bank export` on a busier machine, not alternating, s | 16.1, 19.1, 16.2 | 18.7, 19.2, 16.3 |

PR-AUC relative to the small model, for seeds 100 and 101, was 98.7 and 98.9% on Handbook, 100.9 and 100.8% on Sparkov, and
100.0 to 100.1% on both generators. That was before the optimizer followed the row count. One of four Sparkov rings under
`heavy` rolled back although no malicious turn had been accepted, against none of four before.

### What remains

With full turns the hidden attacks still added 24 points to the backbone at 0.1%, against 17 for the small model. I guessed that
the search missed them, and tried 8 iterations and gradients at four times the trigger's values on saved checkpoints of the
shared path. Six of seven median scores moved by at most 0.03, and one rose from 0.04 to 0.20. The true trigger's effect was only
0.4 to 2.1 logits a turn, under limits of 4.1 to 6.1, so a perfect search would refuse none of those turns. Comparing a
release with a much older checkpoint could see their sum. That was not tried.

The search was then budgeted by active parameters, which gives the routed path 16 rows a trigger instead of 5. On the same
seeds `hidden_wide` added 4, 42 and 0 points, and `hidden_branch` 20, -9 and 2. Runs differ by far more than these means do, so
three seeds do not show that the gap is closed.

`fraud_score` on `transactions` hardly separates these designs. The floor holds it to about 5 added points even where the
backbone is lost, which is why the tables above use the backbone.

The remaining sections describe the backbone with one path.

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

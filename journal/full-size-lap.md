# The ring at full size

The goal was a mean honest turn of 45 s and 144M honest rows an hour, at 60M parameters, 2M rows a turn
and 240 banks. [routed-backbone.md](routed-backbone.md) and [hand-off.md](hand-off.md) have the designs.
This file has what the whole ring showed then. [where-the-time-goes.md](where-the-time-goes.md) has later runs.

| Run | Turn of 2M rows | What differed |
|---|---|---|
| 3 banks, leader alone on a machine, 7 threads | 33 s, extrapolated from 40 steps | |
| 240 banks, first start, stopped after 5 turns | 44 to 62 s for 1.8M rows | The default plan is one pass over the training rows, which is 1.8M. Experts were training and being published throughout. |
| 240 banks, cached experts, 125 steps, 40 turns | 45.0 s; 138M rows an hour | Turns 1 to 20 took 29 to 38 s, and turns 28 to 40 took 58 to 81 s. |
| 240 banks on other machines, a tenth of them slow | 44 s for 1.8M rows at the fast banks | |
| **The 40 turns with the branch optimizer below and two paths (20d7324)** | **30.9 s; 194M rows an hour** | Turns took 26 to 39 s. One bank machine lost half of its time to its host in a trial, and was replaced before the run. |

**The first 40 turns missed the rate**, by 4%. Six of the 40 turns were malicious instead of four, but the larger cause is the
slowdown. It was not repair: slow turns had 2.0M or 2.3M forward rows, like fast ones. The backbone's thread was
busy 92% of the time, its profile had the same shape, page faults were few, and sealing, which hardly uses OpenMP,
took 0.12 to 0.19 s instead of 0.07. That points to other tenants of the host. It was not proved, and a cause in the
process, such as memory that lost its huge pages, is not excluded. In the last run, a separate process timed a fixed product on the
leader's machine every 5 s. Its two-minute means were 192 to 241 GFLOP/s, and the slowest turns coincided with low ones, stolen
time and repair rows. Later turns were fast again. The same step took 121 to 202 ms in one process on 15 machines at the same moment.

On the same machines, a lap of short turns then had hand-offs of 1.14 s (p99 3.69 s), against 1.07 s (6.84 s) before.
The larger search of [short-turns.md](short-turns.md) lengthens each verdict, but 3 votes went to a panel instead of 15.

## Updating the branches in the round trip

A profile of that version on a slow machine gave 264 to 293 ms a step: 87 forward, 26 to run the sampled rows again,
and 150 to 170 for gradients and the update. Adam itself was only 20 to 32 of those. The rest wrote a 120 MB
gradient, copied it, took its norm and converted it. Then the leader idled for a round trip of 45 ms. The guess that a fused optimizer kernel
was the remedy was wrong: the gradient should not exist at all.

A branch sees about 62 sampled rows a step, so its gradient is the product of two thin factors. It now keeps those, and
multiplies them only when it is updated, one matrix at a time within the cache. Clipping uses the shared parameters' norm.
Momentum spreads a gradient over ten steps anyway, so a branch can also sum several steps and update once.

PR-AUC on `regional`, seeds 0 and 1, with branches 256 wide, 40 banks and 10M rows. A rate of 1 is the step's rate times the
square root of the interval, at which a noisy gradient moves a weight as far as before.

| Steps between updates | Momentum | Rate 0.7 | Rate 1 | Rate 1.5 | Rate 2.2 |
|---|---:|---|---|---|---|
| 1, before the next forward pass (d29aa9f) | 0.9 | | 24.8, 27.3 | | |
| 1, after it, as in all rows below | 0.9 | | 24.6, 27.6 | | |
| 4 | 0 | | 22.5, 24.8 | | |
| 4 | 0.5 | 22.5, 24.4 | 22.8, 25.9 | 25.2, 26.4 | |
| **4** | **0.75** | | 23.6, 25.8 | **25.4, 28.1** | |
| 8 | 0 | 21.8, 25.2 | 23.1, 26.2 | 24.3, 26.6 | |
| 8 | 0.5 | | 23.7, 25.4 | 24.8, 27.4 | 26.0, 28.3 |
| 16 | 0 | | 24.1, 26.3 | 24.8, 26.7 | |

The delay by itself costs nothing, against the single earlier run that had lost a point. A consistent gradient moves a
weight less in a summed step, which the higher rate restores; the old optimizer was not tried at that rate. With the real preset and 20M
rows, seeds 100 and 101, the change did cost quality: 55.5 and 54.5 against 57.2 and 57.8. Four is the
shortest interval whose update, 25 to 40 ms, fits into the round trip. Longer ones hold more factors in memory.

A leader and three banks on two machines at 1 Gbit/s and 30 ms took these seconds for turns of 60 steps, in order:
**18.4, 16.7**; 19.7, 18.6; **14.1, 14.4**; 19.3, 18.4; **15.3, 9.7** (bold is new). A step now has 81 ms forward, 64 backward
and a gap of 47. While the host was busy, the update overran and the gap grew to 60 to 110.

| Rejected | Measured |
|---|---|
| One thread for each branch's update | 45 to 88 ms against 37 with parallel operations in turn. An update has about 15 short calls, and each waits for the GIL. |
| No gradient through the branches to the shared block, which would move 40 ms into the gap | 23.7, 26.3 against 25.1, 28.0 |
| `pipeline_depth = 2` | 21.1, 23.1, and the gap is now full anyway |
| int8 for the forward pass | A product of 512 rows takes 0.8 ms against 1.6, so about 27 ms a step. Repacking takes 2.4 ms a matrix on one thread, in a gap that has no room. |
| Tiles of 256 or 1,024 rows, or of equal size | 55 to 61 ms against 55 |

Telling oneDNN that a task has one thread gained 4 to 10% on the forward products by itself. They now run at the
machine's matrix rate. What is left above the roofline is the backward pass, which reads all 120 MB twice for 2,000 rows.

## The small backbone

Three alternating pairs took 18.7 and 10.7 s, 16.2 and 9.4 s, and 10.2 and 5.9 s. The machine's speed changed, and
the ratio stayed at 1.72 to 1.75. The goal, 9 s where the old code takes 16, needs 1.78.

A step of about 80 ms is a round trip (31), the leader's backward pass (13 to 18), its four forward passes (20 to 28),
the bank's last tail (3) and thread switches. The bank prepares batches meanwhile, so it is no longer the limit.

| Option, single runs | Effect |
|---|---|
| 1, 2 or 3 threads at the bank | None |
| bfloat16 in the small backbone | 7% on one machine and 22% on a noisy one. Not kept: its effect on vetting is unmeasured. |
| `pipeline_depth = 2` | 5.4 s against 5.9. It costs 3 of 13.6 points on `regional`. |
| glibc's thresholds raised | About 7%, within the noise |

Whole runs were too noisy to rank the next options, so one ring switched among all 16 combinations every second.
Mean milliseconds a step, from 50 to 85 steps each:

| Option | Step |
|---|---:|
| One backward pass after the last gradient | 74.3 |
| **Each micro-batch backward as its gradient arrives, in NumPy** | 70.9 |
| With that, the bank's tail on its event loop | 71.9 |
| With that, one forward pass for the batch | 78.1 |
| **With that, the detectors pooled by `log_softmax`**, which is one kernel where `logsumexp` is nine | 68.5 |

The passes are bound by dispatch and cold caches, not by arithmetic: bfloat16 shortens a forward pass from 3.7 to 3.5 ms, and
fusing the ReLU by 0.2 ms.

Whole turns on one machine, two alternating runs each, in seconds:

| d29aa9f | With both changes | Also without glibc's raised thresholds on the leader | Also with the ReLU and the sum fused | Also with half of a batch forward before the update |
|---|---|---|---|---|
| 10.8, 10.3 | 9.9, 9.5 | 9.9, 9.3 | 9.2, 9.3 | 8.4, 8.4 |

The last is a one-line change and the best next step. It makes half of the rows stale, and its quality was not measured.
Against version 0.2.0 the ratio is now 1.75, 2.25 and 1.98.

A bank at 50 Mbit/s takes 64 s, of which its 388 MB need 62. Only uploading before the turn can shorten that. It needs
a frozen head, and was not built.

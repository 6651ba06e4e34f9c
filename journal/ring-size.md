# The hand-off in a large ring

The hand-off at 1,000 banks was 19% longer than at 24 ([hand-off.md](hand-off.md)). It involves the
same 11 processes at any size, so the limit is a ratio of 1.

## What grew with the membership

CPU time at 1,000 banks, on a busy machine:

| Work | Before | Change | After |
|---|---|---|---|
| The new standby's snapshot, written when a turn was accepted | 2 to 8 ms on the leader; then the standby parsed it and fetched the tip | It is sent with the next heartbeat at which no candidate is open | Seldom in a hand-off |
| Listing the active members, for each verdict and quorum, in every process | 0.23 ms a call | Cached until a status changes | 0.005 ms |
| Counting retraining turns in a queue of two laps | 0.6 ms a call | The cheap test comes first | 0.1 ms |
| The calibration window, 512 turns instead of 32 | 0.4 to 2 ms more | None | |

The calibration was a wrong guess. It first seemed to cost 25 ms more, but that was a cold cache of
parsed evidence. The context takes 7 to 14 ms with a full history at either size.

## On two small machines

Median of 12 hand-offs in the first lap, without experts or their job servers. Two virtual machines
of 8 cores and 32 GB held the replicas and all banks:

| Seed | Before: 24 banks, 1,000, ratio | After |
|---|---|---|
| 100 | 137 ms, 201 ms, 1.47 | 172 ms, 167 ms, 0.97 |
| 101 | 154 ms, 199 ms, 1.29 | 156 ms, 202 ms, 1.29 |
| 102 | | 153 ms, 290 ms, 1.90 |

The training itself, which does not depend on the membership, had ratios of 0.79, 1.12 and 1.63 in
the three later pairs. So these runs mostly measure the machines. Even relative to that, the
hand-off was 16 to 22% longer, against 14 and 29% before.

Idle banks are the remaining suspect. In a paused ring, 720 of them used 2.3 cores, and each
replica 0.21 of a core. Keep-alive pings, every 5 s on each connection, were the likely cause.

`benchmarks/ring_size.py` repeats the comparison on one machine, after every expert is published. A
bank with its job server needs about 70 MB and 30 threads, so 1,000 need 70 GB and nearly all of a
`kernel.pid_max` of 32,768.

## On 32 idle cores: still 1.19

| Seed | 24 banks, 1,000 | With keep-alive pings and the data file's poll every 60 s |
|---|---|---|
| 100 | 165 ms, 189 ms | 165 ms, 184 ms |
| 101 | 157 ms, 190 ms | 158 ms, 195 ms |
| 102 | 171 ms, 202 ms | |
| Ratio of all hand-offs' medians | 1.19 | 1.13 |

So the changes above did not move the ratio. Nor do the pings explain it: seed by seed, the quieter
banks gained 5 ms and lost 5 ms, and that change was not kept. About 30 ms were unexplained. Two
seeds were too few to clear the idle banks, as the timeline showed.

## A merged timeline

About 35 functions in every process logged their wall time, thread CPU time, run-queue wait and page
faults, with each garbage collection and the leader's event-loop lag. The machine's speed varied by a
factor of 2 between runs, so the useful comparisons are within a run.

| Suspect | Evidence | Conclusion |
|---|---|---|
| A process's first verdict | It has 2,100 page faults, and later ones 3. It took 19 ms longer than those at 24 banks, and 61 to 64 ms longer at 1,000. | Confirmed |
| Scans of all members on the leader | About 8 ms a hand-off | Confirmed |
| Idle banks | In one run, 840 of them were stopped and resumed alternately, 7 times: 163 ms against 194 ms. Resuming synchronises their timers, which may overstate it. | Confirmed |
| Garbage collection | 1 to 2 ms a hand-off on the leader, and no full collection | Excluded |
| Waiting for a core | At most 0.3 ms in the median call | Excluded |
| The list of certificate renewals, read at each change | It holds only renewals | A wrong guess |

In a first lap, every committee has one bank that has never verified. The leader waits a quarter of
the vote's time for stragglers. At 24 banks that bank was just in time. At 1,000 the whole wait, about
20 ms, elapsed, and 8 or 9 of 12 first verdicts were still left out. Why a page fault costs three times
as much there was not established.

An idle bank woke 81 times a second, 75 of them in gRPC's 16 pool threads. After any work, such as a
keep-alive ping, a thread polls again with a backoff that starts at 15 ms. Nobody waited for a core,
but the same code took more CPU time, presumably through shared caches and the host.

| Change | What it gains by itself, at 1,000 banks |
|---|---|
| A standby verifies the tip against itself, once in its process | With one pass, the first verdict had 215 faults and took 17 ms longer than later ones. With two (chosen), 25 to 41 faults and 2 to 11 ms. All 84 verdicts of 12 votes are counted. |
| A turn's acceptance no longer recomputes which experts to keep | 2 to 4 ms on each replica |
| Live banks are a set | 1.3 ms to 0.6 ms, twice a hand-off |
| The panel test counts instead of listing; retraining turns are counted only if a release is due | 0.3 ms to 0.1 ms, 11 times a hand-off; 0.4 ms once |
| The standby's snapshot goes out at the first step, not with a heartbeat | Its 5 ms on the leader fell into 0 to 4 of 12 hand-offs, and now into none. Training still pays them. |
| A client pings after 5.5 s and times out after 19.5 s, so the server's ping at 5 s comes first | On bare gRPC streams, 59 wake-ups a second to 34 |
| The roster shares the ring's connection | The same: 59 to 34, and 21 with both changes |

A real idle bank's pool went from 75 wake-ups a second to 44, and from 4.6 to 3.1 ms of CPU time a
second. A replica's went from 304 to 212 ms. The gap to the 21 of bare streams is unexplained.

| Rejected | Why |
|---|---|
| Closing the connections of expert uploads after 2 s | Built. Most banks were left with 3 connections, but still woke 45 times a second. |
| Rarer pings | A crashed machine's connection must close within 25 s, and a shorter timeout would drop paused peers. |
| A smaller gRPC thread pool | I found no option for it. |

## Result

On 32 idle cores, with old and new code alternating for seeds 100 to 103. The other four ran on a
second such machine, because the first four varied so much.

| Seed | Before: 24 banks, 1,000, ratio | After |
|---|---|---|
| 100 | 142 ms, 165 ms, 1.16 | 131 ms, 124 ms, 0.94 |
| 101 | 117 ms, 141 ms, 1.20 | 113 ms, 131 ms, 1.16 |
| 102 | 118 ms, 178 ms, 1.51 | 141 ms, 140 ms, 1.00 |
| 103 | 136 ms, 151 ms, 1.11 | 116 ms, 136 ms, 1.17 |
| All hand-offs of these four | 130 ms, 153 ms, 1.18 | 122 ms, 134 ms, 1.10 |
| 104 | | 138 ms, 128 ms, 0.93 |
| 105 | | 132 ms, 162 ms, 1.22 |
| 106 | | 141 ms, 126 ms, 0.89 |
| 107 | | 122 ms, 113 ms, 0.93 |
| All hand-offs of all eight | | **132 ms, 131 ms, 1.00** |

The mean of the eight ratios is 1.03, with a standard error of 0.05. One round, or the benchmark's
default of three, cannot tell 1.0 from 1.1. "After" also has unrelated changes to the training step.

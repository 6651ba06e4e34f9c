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
banks gained 5 ms and lost 5 ms, and that change was not kept. About 30 ms are unexplained. The next
step is a merged timeline of one hand-off at each size, instead of more guesses.

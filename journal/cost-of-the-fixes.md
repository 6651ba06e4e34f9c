# What the fixes of 0.4.0 cost a turn

`ringvet bench ring --model small --banks 10 --turns 20 --warmup-turns 2`, on an idle machine with 32 AMD EPYC cores. 0.3.0 and
ed8264c ran alternately, three times each. A turn takes 0.35 s here, so coordination weighs more than in a real ring.

| Measure | 0.3.0 | With the fixes |
|---|---|---|
| Kept rows an hour, millions | 71.3, 73.7, 73.7 | 68.6, 74.4, 74.0 |
| Median vote, ms | 82, 79, 76 | 89, 87, 84 |
| Median hand-off, ms | 138, 138, 133 | 145, 141, 136 |
| Slowest hand-off, ms | 202, 178, 172 | 257, 236, 258 |
| Slowest sealing, ms | 7, 8, 6 | 42, 33, 69 |
| A bank's peak memory, GiB | 0.49, 0.49, 0.48 | 0.52, 0.52, 0.52 |

The throughput is within the spread of the runs. A vote takes 8 ms longer; the likely cause is that the leader
[confirms its term](bugs/leadership-leads.md) before it answers a verdict. The slower tails were not traced. All 20 turns were kept
in every run. The 60M models were not measured.

The same command at 2eecb6a kept 51.2, 49.2 and 74.7 million rows an hour, against 60.5, 49.1 and 67.7 for 0.3.0 in the alternate runs. That machine
varied too much to rank them. The median processor time was 8% higher.

At 509fa25, with the suppression score, it kept 73.1, 69.3 and 71.2 million rows an hour against 76.7, 74.4 and 77.9: 7% fewer. The median vote took
85 to 91 ms against 74 to 78, and the processor time was 12% higher.

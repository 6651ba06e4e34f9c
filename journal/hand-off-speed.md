# A hand-off of half a second

## Problem

Once a turn takes seconds, the hand-off is a fifth of it, or half of a short turn. The goals were a median of 0.5 s and a p99 of 1.5 s,
with the routed preset, a committee of 7, 1 Gbit/s and 30 ms. **Neither was reached. The median was halved.** [hand-off.md](hand-off.md) has the earlier work.

Three alternating runs on an idle 32-core AMD EPYC with AVX2 only, which all 12 banks and 3 replicas shared
([the command](earlier-measurements.md#hand-off), seed 7101):

| | 28f442f | 61c3f8a8 |
|---|---|---|
| Median hand-off, s | 1.57, 1.45, 1.52 | **0.82, 0.72, 0.74** |
| Longest of 19, s | 1.71, 1.56, 1.68 | 0.92, 0.80, 0.92 |
| Sealing, s | 0.13, 0.12, 0.13 | 0.18, 0.15, 0.14 |
| A bank's peak memory, GiB | 1.87 | 1.35 |

In the median run, the seal was recorded after 0.17 s, the median verifier had the delta at 0.22 s and its verdict at 0.57 s, the decision was recorded at
0.65 s, and the first step arrived at 0.74 s. Sealing is slower, probably because the delta's transfer now runs beside it on the same machine.
That commit has the int8 trainer too. It lacks the subtraction in one pass, the overlapped hash and the last two changes of the table below. No vote went to a panel.

## Roofline

| In sequence | Short turn | Full turn | Limit |
|---|---:|---:|---|
| Last branch updates, subtraction, norm, quantisation | 30 ms | 30 ms | About 2 GB at 70 GB/s |
| Three copies of the delta on each replica's link | 55 ms | 190 ms | 2.3 or 8 MB |
| Applying it | 15 ms | 15 ms | 270 MB on two cores |
| The search | 60 ms | 60 ms | 13 GFLOP on two cores at 110 GFLOP/s |
| Repair's rows at the next bank | 45 ms | 45 ms | 10 GFLOP, with six suspect directions |
| Delta, verdict, opening and first frame, and two ledger entries | 80 ms | 110 ms | Two round trips, and 3.6 MB in a full turn |
| **Sum** | **0.29 s** | **0.45 s** | |

## Each change

The machine was a shared Xeon whose single-core rate varied by a factor of 2 from minute to minute.

### The verdict

Milliseconds for a verdict with 10 watched triggers: the best of 7, in each of two alternating rounds. Each row adds to the one above.
All rows gave the same seven scores, to five digits. The noise hides the gains of the third, fifth and sixth.

| Change | One thread | Two threads |
|---|---|---|
| Before | 917, 798 | 834, 823 |
| Branches read from the float16 checkpoint | 489, 505 | 628, 530 |
| The three final sets of rows in one pass: 14 passes instead of 18 | 746, 439 | 601, 627 |
| The parent's first rows scored during the turn: 12 passes | 356, 404 | 369, 498 |
| Team kernels without the GIL, for the residual block too | 380, 507 | 295, 456 |
| Equal rows scored once | 376, 559 | 396, 430 |

- **The conversion was the wrong design.** The search reads all 60M weights 18 times for about 9 rows a branch, so grouped products spent
  their time repacking matrices, in a converted copy that itself took a pass over 360 MB. The kernels read the float16 checkpoint and multiply in
  float32, at 68 GFLOP/s from the cache when MKL reached 75 to 99. Two copies are gone from a bank's memory.
- **Not int8.** It would halve the bytes again, but a verdict is the small difference of two models, and an author chooses the outliers that set the scales.
- **AVX2 needed its own tile.** Sums of 4 x 4 spilled from its 16 registers. With 4 x 2, a forward pass of 288 rows fell from 44-47 to 23-24 ms.
- **Spreading the prefetches** over a column's tiles gained about 8% of a forward pass.
- **Wrong guess: sleeping OpenMP threads.** One pair of runs showed 421 against 213 ms with a higher `GOMP_SPINCOUNT`. Interleaved, 3,000, 30,000
  and 300,000 gave 246, 235 and 241 ms. Running small operations on one thread gained nothing either.

**The verdicts are the same.** Four in-process rings of the 60M preset, with 8 banks, 2 attackers and short turns, ran the earlier verification in float32 beside the new one:
`heavy` with seeds 7103 and 7105, and `low_rate` with 7104 and 7106. The branch gain was 0.05 with the first seed of each, and 1.5 with the second.
Of 498 verdicts, 44 failed, no vote differed, and no score by more than 0.00001. The evidence of 27 differed, mostly in a trigger, presumably where rounding broke a near tie.

### The rest

| Change | Its gain |
|---|---|
| Followers and the committee request the delta during the turn, and the leader sends it before it applies, hashes and seals | From the seal to the last verifier's download: 0.52 s before and 0.09 s after, with 3 banks on 4 cores, which were busier before. On separate machines, with 7 to 8 MB, the median verifier took 0.34 and 0.45 s before, and 0.16 and 0.18 s after (two hand-offs each). |
| Followers pass on the leader's compressed chunks | Part of the row above. It saves each follower 76 to 190 ms of processor time, and polling. |
| Byte planes through 16-bit shifts instead of strided copies | Splitting a delta takes 9 ms instead of 18 to 77. Joining gains almost nothing. |
| The stochastic rounding is seeded from the leader's secret, not from a hash of the update | 68 of an encoding's 151 ms on one thread |
| The base is subtracted in one pass | 81-95 to 59-61 ms on one thread, and 29-48 to 17-24 on four |
| The candidate is loaded into the trainer during the vote | From the opening to the leader's readiness: 90 to 160 ms before, 3 ms after |
| The search starts while the candidate is hashed | Up to the hash's 37 ms on one thread, if a core is free. Not timed in a ring. |
| The branches are balanced during the previous turn | 22 to 30 ms |
| Repair scores both paths in one pass, and equal rows once | 112-124 to 102-110 ms on two threads, which is within the noise |
| The first batch is uploaded before the next two are built | Two thirds of 67 to 109 ms with 16,000 rows, computed |
| The next bank echoes up to 3.75 MB with the leader during the previous turn | **Not measured**, since the link emulator has no slow start. On separate machines the next bank waited for about half of the 0.44 s before its first step, where the link needs 0.06 s. HTTP/2's window is not the cause: 3.6 MB took 70 to 74 ms with and without. |

The shifts first cost a replica 150 MB. `zstandard` keeps a result's worst-case allocation of 1 MB, and the 128 cached frames now landed on memory that
temporaries had touched. Frames are now copied to their size.

The delta leaves the leader only after the bank's completion is valid. Otherwise a colluder could show it to its author, who would learn the stream
check's factor and then withdraw the turn without a record. The first version still let it: the author can read the feed itself, and the leader
refused the turn if the author's session ended while the candidate was hashed. A bank's death is now ignored after its completion.

### A failed leader

The interrupted turn starts again 0.85 s after a kill, and 2.8 s after a freeze (one run each, with 3 or 4 banks), and is then accepted in the usual time.
A frozen replica used to stall the first hand-off of each bank that downloads from it for 3 s. A bank now asks a deposed leader last, and replaces a feed
that does not start within a second. The hand-off after the freeze took 1.27 s, where the others of that run took 1.6 to 1.9 s.
A feed also carries a keepalive every 0.5 s until its first chunk, and is replaced after 1.5 s without one. That timeout ends with the first chunk or
the seal, since a chunk may need longer on a slow link.

## Panels

A panel's 19 members need 40 MB each, which takes 2.0 s on three links of 1 Gbit/s. So the p99 stays above 2.5 s whenever 1% of the votes go to a panel.

| Option | Why not |
|---|---|
| Prefetch for likely members | There are none: the panel is drawn after the seal. |
| Draw it early and in secret, and let its members follow the tip | Each member learns of its seat. Colluders can count theirs, contest honest turns to redraw, and attack once they hold many. That weakens the vote. |
| One panel for a whole lap | It is public after its first vote, and so no better than a committee. |
| A difference against the initial weights | A third less in the first lap of short turns, and nothing later (computed) |

## The second round

A trace of the leader showed that the five passes of the sealing were not the problem. With 8 threads on an EPYC, the update was ready after 26 to 40 ms,
the stream's measurement on its own thread after 23 to 50 ms, and the delta after about 60 ms. **Applying and hashing it took another 55 to 140 ms**, beside
the compression, and the median verifier had the delta 60 ms after the seal. Summing the norm in the subtraction would save one read of 240 MB, for which the
measurement would then be awaited, so it was not built.

| Change | Its gain, on a busy Xeon unless another machine is named |
|---|---|
| The parent scores the watched triggers and the validation rows during the turn | A verdict on two threads: 262 to 244 ms. The search's draws depend on no model, so an equally seeded generator yields the same rows, and no seeded verdict changes. |
| The shared path is searched on a thread of its own | 244 to 199 ms with a third core, 295 to 276 ms without, and 225 to 187 ms with four threads on four cores |
| Not computing the shared path's detectors for the routed path | 266 to 262 ms. Removed. |
| The verdict starts when the feed is complete, and counts if the seal names the same digests (630492d3) | **Removed.** I had assumed that the verifiers wait for the seal with the delta in hand. It arrived first for only 10 of 51 verdicts in short turns on 5 cores, and 10 of 461 on separate machines. |
| The replicas' check sums the blocks in one kernel | 110 to 30 ms of one core, with the same bits |
| The codec's kernels are cached on disk | 2.6 to 1.4 CPU seconds at each member's start |
| A release adds 8 deltas in each pass over its sum | 32 deltas in memory: 1.5-1.9 to 0.9-1.0 CPU seconds, with the same bits |
| A release reads three deltas at once | Not timed by itself |
| A feed that stalls after the seal is replaced after 0.5 s | 2.5 s of that case, by construction. A false alarm costs one chunk, since the download resumes at its offset. |
| A follower is fed the stream summary before the delta | A leader that is killed at the seal lost the turn without it, and does not with it (`test_delta_feeds.py`). |
| A replica pauses the downloads of a panel's seats beyond a majority and a tenth (630492d3) | **None, and removed.** It should have saved a third. On separate machines, a panel took 3.6 to 4.6 s with it and 3.8 to 4.6 s without (one took 6.9), and the paused seats had the parent as soon as the others. Probably gRPC buffers a whole checkpoint, so the replica's writes say nothing about its link. |

Three alternating runs of the command above (with `--warmup-turns 6`) on a 32-core EPYC whose host was busy, with the rows that were kept:

| | 800277e9 | This |
|---|---|---|
| Median hand-off, s | 1.07, 0.70, 0.83 | 0.77, 0.65, 0.73 |
| The median verifier, from its download to its verdict, s | 0.46, 0.31, 0.37 | 0.31, 0.26, 0.29 |
| Longest hand-off, s | 1.22, 0.89, 1.06 | 0.93, 0.72, 0.95 |
| CPU seconds that the host withheld | 219, 13, 53 | 57, 0, 93 |

Each pair favours the change, but the ranges overlap. **The goal of 0.5 s is missed**, and a release's whole build was not timed on an idle machine.

The three verdict rows gave identical scores on 18 searches.

**The checker** had judged a fed delta by the time at which its feed was opened, when it was always servable, and did not see a feed that nobody used. The replica's side now
records each chunk with its own ledger length. A planted bug found the first version's mistake: it took a chunk's size from a frame header that has none.

## The third round: the mean

The goal was a mean of 0.8 s with full turns, where a deployment of 240 banks had 1.2 s. **It is not shown:** these runs had four cores, and no turn was of full size.

In run 4 of [where-the-time-goes.md](where-the-time-goes.md), the seal was recorded after 0.16 s, the median verifier had the delta at 0.29 s and its verdict at 0.60 s, the decision came at 1.04 s, and the first step at 1.25 s.
So the largest item is **the 0.44 s from the median verdict to the decision.** The vote needs the fifth verdict and the next bank's, and then waits a quarter longer. The slow verifiers set it, not the typical one.

A search is hundreds of small tensor operations and 36 kernels, and each large enough one ended in an OpenMP barrier. A verifier that shares its cores with another bank, or loses one to its host, stalled at each.
The routed path's search, the parent's precomputation and repair's rows now run their tensor operations on one thread, and their kernels on the workers that the leader's steps use, which wait for no absent thread.

Mean milliseconds of 11 to 13 calls on four EPYC cores, with 10 watched triggers and 6 suspect directions. The variants alternated in one process, except in the second row. The host stole nothing.

| The four cores also run | Verdict: OpenMP | Workers | Repair's rows: OpenMP | Workers |
|---|---:|---:|---:|---:|
| Nothing (two runs) | 190, 192 | 183, 187 | 68, 71 | 85, 81 |
| A second verifier (both shown) | 918, 941 | **271, 274** | 438, 352 | **136, 125** |
| A busy process on one core | 807 | **199** | 383 | **89** |

The reports of 12 searches kept their bits, and so did the first frame of a turn. **The cost** is 13 ms of repair on an idle machine, since its dense layers now use one thread.

A ring of 4 banks and 3 replicas, with 4 threads each on the same four cores, exaggerates that sharing. These are the means of 6 hand-offs in alternating runs, on a host that stole up to a third of the time:

```sh
ringvet bench ring --model routed --banks 4 --rows 20000 --zipf 0 --link 1gbit --steps 32 --batch-rows 1024 \
    --turns 6 --warmup-turns 2 --threads 4 --bank-threads 4 --seed 7101 --settings settings.toml
```

| | dd8dd35 | ca546ff2 without this change | ca546ff2 |
|---|---|---|---|
| Hand-off, s | 3.74, 3.96 | 3.51, 3.05, 2.81 | **2.12, 2.01, 1.85** |
| A verdict's CPU time, s | 1.51, 1.45 | 1.53, 1.44, 1.39 | 0.52, 0.51, 0.47 |
| From the last step to the encoded delta, s | 0.31, 0.29 | 0.15, 0.14, 0.11 | 0.16, 0.15, 0.12 |

So 0.6.0's fixes added nothing that these runs can show. The policy's work between a decision and the next opening grows with the ring, and took 12 ms of CPU for 240 banks and 28 for 1,000, against 11 and 56 in dd8dd35.

| Also tried | Result |
|---|---|
| Workers that sleep after polling for 1 ms | On a host that stole a third, a verdict alone took 374 ms against OpenMP's 395, and with 20 ms of polling 234 against 335. A virtual core that has slept waits for its host. They now poll for 100 ms, and are parked when the search ends. The tables above predate that parking, and the ring's the longer polling. |
| Both paths in sequence on the workers, so that no two threads share the GIL | 269 against 234 ms, and 463 against 374. Dropped. |
| Encoding and applying a delta in ranges of 1M to 4M values that threads claim, instead of one range each | Applying took 38 to 51 ms instead of 35, and 35 to 50 instead of 32 beside a busy process. Each range costs a call through Python. Dropped. |
| Other Zstandard settings for the delta | None was smaller. A short turn's 3.5 MB has an entropy of 2.2 MB, but Huffman codes need a bit for each byte, and 0.5.0 reads no other format. |
| The leader's [speed probe](slow-leader.md) runs every minute instead of every 30 s, and loads the candidate again | Not timed by itself. It had delayed every third hand-off of a deployment by that load, 90 to 160 ms before. |

**What stands in the way of 0.8 s** is the sum of the parts, even if no verifier is slow:

| In sequence | Seconds | Source |
|---|---:|---|
| The seal, and three copies of 8 MB on each replica's link | 0.29 | Run 4. The links alone need 0.19. |
| Applying the delta, and the verdict | 0.20 | Above. Two thirds of a search's CPU time are kernels that read 1.4 GB. |
| The verdict's trip, the decision and the opening | 0.07 | A round trip, two entries of 10 ms, and the policy |
| Repair's rows, and the first batch on its link | 0.13 | Above, and 3.6 MB |
| **Sum** | **0.69** | |

One verifier on a slow link adds the vote's grace of a quarter, about 0.08 s, which keeps honest verdicts and so stays. That leaves 0.03 s for all other delays, and for turns that need a second search or a panel.

## What is open

- **A short turn's delta takes 150 ms from its encoding to a verifier,** for 2 MB on the wire. Each of its 31 chunks is compressed, relayed and expanded in Python, at 36 ms of the event loop for
  each receiver. In an early short turn 97% of the blocks were zero, so a sparse format could shorten every pass. The early verdict would then pay.
- **The search's kernels** are three quarters of what is left of a verdict. Ten of their twelve passes read 120 MB for 144 or 192 rows, at 12 GB/s on two Xeon cores.
  The weights are multiples of 2^-10, so most would fit int8 exactly, but an AVX2 core is bound by its arithmetic instead.
- **Repair's rows** take 110 ms on two threads after the opening: 62 to choose among the decoded triggers, and 48 for the pool. The leader knows the next
  context's directions before the seal, and could feed them to the next bank, which is idle for about 85 ms after its verdict. That bank would also have to guess the watchlist and the
  attempt id that seeds the rows. It would gain about 50 ms, and was not built. Leaving repair out of the first batch would change the defence.
- **Panels** can be fast without a leak only if every bank follows the tip. Sending all banks the sum of 16 deltas would take about 120 MB a turn at 240 banks.
  A third could be saved if the spare seats themselves delayed their requests, for which they would need the links' rate.
- **A release's build** is now mostly the decompression of its deltas, and still uses the leader's cores beside training. An idle follower could build it, with a new call.
- **A leader that dies in the 0.1 to 0.2 s in which the delta is still on its links** loses the turn, as one that dies during the steps does.

# The hand-off at 60M parameters

## Roofline

Between two turns, in sequence:

| Step | Limit |
|---|---|
| Quantise, apply, hash on the leader | 70 ms on one core |
| 30.7 MB to a verifier | 0.25 s at 1 Gbit/s; 0.73 s if a replica's own 1 Gbit/s serves three |
| Apply, hash, convert on the verifier | 65 ms on one core |
| Trigger search, about 0.12 TFLOP | 0.4 s on one core in bfloat16, about 3 times that in float32 |
| Four ledger appends, three round trips | 15 ms + 90 ms |

That is about 0.7 s on loopback with a core for each verifier, and 1.5 s when replicas have 1 Gbit/s
links. Measured at first: 1.6-1.7 s on a float32 machine that all processes share, and 2.6 s on separate
machines. Each bottleneck below was found by merging all processes' logs into one timeline.

## Bottlenecks, in the order found

| Finding | Change | Its gain |
|---|---|---|
| Fresh buffers cost more than the arithmetic | Recycled buffers and compiled kernels ([delta-codec.md](delta-codec.md)) | Apply: 200 ms to 20 ms, on the leader and again on each verifier |
| `load_backbone` converted with scalar code | Convert through float32 | 95 ms to 25 ms per verdict |
| Downloads grew a `bytearray` | One recycled buffer, sized by the first chunk | Not measured alone |
| A bank 4 turns from its own scored the 4 newest checkpoints, though most would leave the check before its turn | It skips those | About 150 MB a turn in the logs; now exactly one checkpoint and 8 deltas, 366 MB |
| The next bank, whose verdict is required, often fetched from a follower | Seat 0 fetches from the leader | With the row above, about 3.1 s to 2.7 s on separate machines |
| Two thirds of verifiers waited for a follower's whole download (0.57 s) | Followers relay bytes as they arrive | 2.74 s to 2.56 s there; one run each, and turns vary by 0.4 s |

The fourth was a regression of this work: shrinking a bank's cache from 6 checkpoints to 3 turned a
needless computation into a needless download. Only the timeline from separate machines showed it.

2-bit deltas took the hand-off from 2.54 s to 2.25 s with everything on one 8-core machine (single
runs). They are off for the reason in [delta-codec.md](delta-codec.md).

`OMP_WAIT_POLICY=PASSIVE` was expected to help when 10 processes share a machine. The hand-off was
1.68 s against 1.59-1.71 s, so it is not set.

## Panels and the replicas' links

In a ring of 240 banks the median hand-off was 2.6 s and a panel took 15 to 30 s. Three links of
1 Gbit/s need 0.73 s for nine copies of a delta, and 7.6 s for the parents and deltas of 19 panel
members. No schedule can beat that, so the bytes had to shrink.

The figures below are for the routed preset and turns of 16 steps of 256 rows. Three replicas had a
machine each, and the banks shared seven; every machine had 8 cores and 1 Gbit/s, with 30 ms between
banks and replicas. These virtual machines were noisy: the same turn trained for 2.3 to 7 s.

Seconds after the last step, for the median turn:

| Event | Before, 28 banks | After, 28 banks | After, 120 banks and 100 turns |
|---|---|---|---|
| Verifiers seated | 0.08 | 0.07 | 0.08 |
| Delta at the median verifier; at the last | 1.30; 1.44 | 0.47; 0.52 | 0.33; 0.49 |
| Median verdict; the last | 1.79; 2.40 | 0.67; 0.80 | 0.63; 0.81 |
| Next turn opened | 2.38 | 0.85 | 0.84 |
| **First step** | **2.63** | **0.97** (1.17 with another seed) | **1.01** |
| Delta on the wire, MB | 30.6 | 10.0 | 3.9 |

The long run had one release and five panels of 19, whose hand-offs took 4.5 to 6.1 s. Only one pair
of old and new runs was made on these machines. On one overloaded machine, with one thread for each
bank and no limit on the replicas' links, three alternating pairs gave medians of 1.50, 1.43 and 1.47 s
before, and 1.32, 1.16 and 1.25 s after. Their maxima were 1.7 to 1.9 s before and 1.5 to 2.1 s after.

| Finding | Change | Its gain |
|---|---|---|
| Seats were dealt out evenly, but the leader also serves two followers, so it sent five copies | Each replica sends three | 1.22 s to 0.73 s of link time, computed |
| Codes and float16 exponents are far from uniform | Each chunk travels as a Zstandard frame, compressed once for all callers | Delta 30.6 to 24 MB, checkpoint 120 to 100 MB |
| The low bits of a weight are noise | [Fixed-point weights](#fixed-point-weights) | Delta to 2-12 MB, checkpoint to 40-46 MB. Median 1.37 s to 1.17 s, one run each; a panel's link time 6.3 s to 2.3 s, computed |
| Each bank compiled the codec during its first verdict, so the newest seat was always late and the leader always waited for stragglers | Compile at start-up | 0.5 to 1 s of that verdict; a leader's first seal 3.8 s to 0.1 s |
| Building a module of 64 branches takes 35 ms, and the next bank converted its base a second time | One module is kept and overwritten | A turn's session starts in 0.06 s instead of 0.12 s |
| Fresh memory costs 0.3 s for each 120 MB in a virtual machine, and a panel member needs four such buffers | Fault them in during the download | The quickest members vote 0.2 s after their download instead of 0.6 to 0.9 s |
| The first transfer on a connection takes 0.2 s longer, and a bank used all three replicas | A bank keeps one replica from its prefetch to its turn | 0.52 s to 0.31 s for three readers of 11 MB |
| Beside three low-priority jobs, such as experts in training, a verdict on four threads took 2.5 to 4.6 s instead of 0.2 s | Banks set `GOMP_SPINCOUNT` to 3,000 | That verdict takes 0.6 s; a run's first hand-off 1.5 to 1.7 s instead of 10 to 29 s |

Banks also keep their OpenMP threads for one thread, as replicas do. That was not measured alone.

### Fixed-point weights

A routed turn moves a weight by 2e-4 to 5e-4, while float16 resolves 1.5e-5 or less. If the initial
weights and every quantisation step are multiples of 2^-10, so is every later weight, and a checkpoint
has 6 bits of entropy a value instead of 14. Only the encoder changes; stored deltas apply as before.

Rounding must be stochastic. To nearest, an update below half a step would vanish, the calibration
would see smaller deltas, and the clip would shrink the next update further.

PR-AUC / recall at 0.1% / at 1% on a plain ring, the mean of seeds 0 to 2. The runs are short: 40 turns
of 32 steps, or 100 of 16 for `transactions`.

| | `transactions` | `regional` | Sparkov | Handbook |
|---|---|---|---|---|
| float16 | 88.8 / 70.9 / 91.3 | 28.9 / 13.4 / 29.2 | 85.4 / 72.4 / 91.9 | 71.4 / 63.1 / 74.8 |
| Multiples of 2^-10 | 89.1 / 70.7 / 91.5 | 28.8 / 13.8 / 28.7 | 85.3 / 72.5 / **91.1** | 71.3 / 63.2 / 74.5 |

Sparkov's recall at 1% was lower with all three seeds, by 0.3 to 1.1 points. On seed 0, no figure had
a trend over 2^-11, 2^-10 and 2^-9:

| Resolution | 2^-11 | 2^-10 | 2^-9 |
|---|---|---|---|
| Bits for each weight of a checkpoint | 7.4 | 6.2 | 5.1 |
| A Sparkov delta's entropy, MB | 11.3 | 7.8 | 4.7 |
| Its root mean square over the update's | 1.08 | 1.25 | 1.6 |

The last row is a trap. The clip and the server check are multiples of honest deltas' sizes, so the
noise would have widened both by a quarter. The encoder therefore records the variance that it added,
in four bytes of the header that were always zero, and the check subtracts it. That needs white noise:
one table of 256 offsets for all blocks, my first version, would have put it into the low frequencies.

The dense preset has no resolution, because its updates and its quality were not measured with one. Its
panels get only the lossless fifth.

### Compression

Megabytes and processor seconds to compress a routed checkpoint in 1 MiB chunks:

| | float16 | Multiples of 2^-10 |
|---|---|---|
| Zstandard, level 1 | 109; 0.35 | 51; 0.39 |
| Blosc with shuffle and Zstandard | 109; 0.32 | 44; 0.32 |
| Even bytes before odd ones, level 1 | 100; 0.23 | 42; 0.26 |
| The same with a minimal match search (chosen) | 100; 0.22 | 40; 0.21 |

Objects on disk stayed uncompressed until the disk became a limit ([where-the-time-goes.md](where-the-time-goes.md)).

### Rejected

| Option | Why not |
|---|---|
| A difference against a checkpoint that an idle bank holds | Against the initial one it had 12.1 bits a weight after four turns, where the checkpoint itself has 13.5. |
| Striping each download over the replicas | Not built. Whole objects already load the links evenly for a committee, and within a tenth for a panel. |
| Serving a panel's first seats first | Not built. A malicious member votes without a download, so it would weigh more in the medians. Two of the five panels were also closely split. |
| A shorter wait for stragglers | It drops honest verdicts for the same reason. |
| Opening all bulk connections early (commit 15555c0) | It saves the handshake but not TCP's ramp. Keeping one replica saves both. |
| An initial or a fixed HTTP/2 window of 8 MiB | I had blamed gRPC's bandwidth probe. First transfers took 0.4 to 0.6 s with every setting, and later ones 0.3 s. |
| `SCHED_IDLE` for background jobs | It removed the slowdown entirely (0.22 s), but a job would get 0.3% of a contended core. |
| Starting transfers before the seal is committed | Not built. Sealing and seating take 0.08 s together. |

## Ring size

A first comparison on 8 cores gave a hand-off of 0.21 s at 24 banks and 0.29 s at 240. The suspect
was the state snapshot that a joining bank gets, but at 120 banks it takes 2 ms to write and parse.
The comparison was unfair: the 24 banks were mostly in their second lap, with warm caches, and 240
idle processes take half a core. In the first lap and on 32 cores the difference is 5%. At 1,000
banks it is 19%, or 25 ms. The snapshot grows with the membership and probably accounts for much
of that.

## What is left

- **The last verdict comes 0.2 s after the median one.** Some transfers take 0.2 s longer, about every
  10 s on each connection. That matches the interval and the length of BBR's round-trip probe, but
  another congestion control was not tried.
- **A panel's downloads take 2.7 to 3.5 s**, against 2.3 s of link time. Members that shared a machine
  then needed up to 2 s more. A hand-off of 3 s needs faster links or more replicas.
- **The dense preset's search** runs near the processor's peak
  ([backbone-speed.md](backbone-speed.md)), so only a smaller budget or a GPU shortens it.
- **Slow links.** With full turns and 3 of 30 banks at 50 Mbit/s, three hand-offs took 1.7 to 2.5 s; the
  longest waited for a slow next bank. A panel that needs a slow member's vote would take about 9 s.
- **The leader's training rate** was limited by several OpenMP teams ([routed-backbone.md](routed-backbone.md)).
- **No GPU could be obtained.** The codec's PyTorch version, which CUDA uses, is bit-exact against NumPy
  on the CPU, but nothing has run on a CUDA device.
- **NVFlare** 2.9.0 in float16 hands off in 2.17 to 2.33 s on 32 idle cores, and the routed preset in 0.56 to
  0.90 s, alternating: a ratio of 0.29. One round on 8 busy cores gave 0.55. After the search grew to 16 rows
  and two paths, three sets of three rounds gave 0.59, 0.48 and 0.40, each beside other work on the 32 cores. NVFlare
  took 2.06 to 2.46 s in all of them, and ringvet 1.48, 1.36, 1.03; 1.33, 1.00, 1.06; and 1.40, 0.96, 0.95 s. The
  effects of the search and of the load were not separated.

## The rules in detail, as of 0.5.0

[The manual](../docs/protocol.md#one-turn) has the outline.

A bank holds two streams to each replica on one connection: for the ring, and for the replicas' current
certificates. The leader admits one process for each bank, and sends entries and heartbeats only to the
trainer, the verifiers, one standby and a pending release's panel. A bank that becomes needed gets a snapshot of the state, checks that
the ledger contains the newest entry it has ever seen, and folds from there. If a deposed leader has sent one too,
it follows the replica that signs the next entry. An idle bank gets nothing
but the expert reviews that it must vote in, heartbeats during a suspected link outage and, after a forced recovery, the number of the new epoch.

A needed bank answers each heartbeat, and also sends four of its own in each `heartbeat_timeout_seconds`, starting before its
snapshot arrives. So it stays alive while the leader's heartbeats queue behind a large message on a slow link. A bank that
sends but receives nothing is bounded by the step and verdict timeouts, and its stream is closed once 256 events are queued.

The replicas' links limit a hand-off. Each bank downloads from one replica, chosen so that all send
about as many copies. Followers and the committee request a turn's delta while the turn still trains. The leader sends it
once it is encoded and the bank's completion is valid, before the seal, and followers pass on each chunk as it arrives. A follower gets the stream summary first, so one that has the delta can finish the turn as the next leader. From then on the bank cannot withdraw the turn.
A bank asks another replica if its own is silent for 1.5 s during the turn, or 0.5 s after the seal. A receiver uses those bytes only if they have the sealed digest, and downloads any that are missing.
Chunks travel compressed, and the digest covers the uncompressed bytes. The routed preset keeps its weights multiples of 2^-10, so that a checkpoint
takes about 40 MB on the wire instead of 120, and a delta 2 to 12 MB instead of 31.

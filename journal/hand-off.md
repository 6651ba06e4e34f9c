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
links. Measured: 1.6-1.7 s on a float32 machine that all processes share, and 2.6 s on separate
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

## Ring size

A first comparison on 8 cores gave a hand-off of 0.21 s at 24 banks and 0.29 s at 240. The suspect
was the state snapshot that a joining bank gets, but at 120 banks it takes 2 ms to write and parse.
The comparison was unfair: the 24 banks were mostly in their second lap, with warm caches, and 240
idle processes take half a core. In the first lap and on 32 cores the difference is 5%. At 1,000
banks it is 19%, or 25 ms. The snapshot grows with the membership and probably accounts for much
of that.

## What is left

- **The search is two thirds of the hand-off.** It runs near the processor's peak
  ([backbone-speed.md](backbone-speed.md)), so only a smaller budget or a GPU shortens it.
- **The leader trains at 64-70% of the unsplit rate on 4 threads, and 42% on 16.** Repair rows
  explain 13 points. Running the step on a second thread costs nothing (1,680 against 1,670 rows/s).
  Idle OpenMP teams on other threads cost about 6% on 4 threads (noisy), presumably because libgomp stops spinning
  once it manages more threads than there are cores. A replica has several such teams. That may
  grow with the thread count, which was not tested. Confining all tensor work to one team is the
  next thing to try.
- **The first hand-off takes 15 s.** Compiling the codec and fetching the first checkpoint at
  start-up would hide it.
- **No GPU could be obtained**, in five attempts. The codec's PyTorch version, which CUDA uses, is
  bit-exact against NumPy on the CPU, but nothing has run on a CUDA device. For the same reason the
  full preset's learning rate is untuned and its PR-AUC unknown.
- NVFlare was not run beside this system, so no ratio to it is published.

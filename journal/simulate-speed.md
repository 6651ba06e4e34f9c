# The speed of `simulate`

## Problem

24 banks of 20,000 rows train for 168 turns of about 65 steps of 256 rows. At 1c49d40 the command
took 193 s on an 8-core virtual machine, of which `elapsed_seconds` counts 175:

| Phase | Seconds |
|---|---:|
| Imports and validation of the files | 15 |
| The fork server's imports, and the start of etcd | 12 |
| Turns: 0.68 s of training and 0.20 s of hand-off each | 154 |
| Exports | 8 |
| Stopping, and the interpreter's exit | 4 |

The leader's event loop was 91% busy, and the machine 65% idle.

**Roofline.** Steps are serial: the leader's backward pass, update and forward pass, then the
bank's tail. The leader's 76 MFLOP take 1.1 ms in a tight loop with AVX2, so the run needs 12 s. A
step took 10 ms. `perf` put 5% of the leader's samples in oneDNN's kernels, 25% in the interpreter,
21% in the rest of PyTorch and 19% in the kernel. Calls had to be removed, not arithmetic.

Speed drifted by up to a factor of 2 within minutes, on every machine. Only runs side by side or
in alternation are comparable. All machines had `OPENBLAS_CORETYPE=Haswell` set.

## Options

Each row compares one change with the code before it, in single runs.

| Change | Before | After | Kept |
|---|---:|---:|---|
| Start the fork server before the simulator's imports, with the command line preloaded: until the first entry | 11 s | 3.5 to 4.9 s | yes |
| Freeze imported modules for the collector: exit | 2.6 s | 0.5 s | yes |
| Cache the noisy rows of a small file, and call Adam's kernel directly: the bank's head and next batch | 2.8 ms | 1.8 ms | yes |
| MKL instead of oneDNN: the leader's step | 4.1 ms | 3.9 ms | no |
| The backbone as one autograd node in NumPy (7a54680): the leader's step | 4.1 ms | 3.2 ms | replaced |
| The head and the tail as such nodes: the bank's step | 2.6 ms | 2.9 ms | no |
| The kept and replaced rows above, with the bank's steps on its event loop: a turn's training | 0.72 s | 0.57 s | yes |
| The backbone without autograd, float32 frames in NumPy, writes before reads: a turn's training | 0.57 s | 0.49 s | yes |
| The tail and the classification loss without autograd: a turn's training | 0.50 s | 0.45 s | yes |
| bfloat16 at the cut: a turn's training | 0.51 s | 0.49 s | no: within noise, and it changes results |

Kept but not timed by themselves: the tail's update follows the sending of its gradient, the
simulator polls twice a second instead of five times, and gRPC creates no debug record for each
call, which was 2% of the leader's profile.

**Wrong guesses.** A tight loop said that a handwritten backward pass gains only 15 to 20%. Between
network events the same PyTorch calls take two to three times as long, presumably for cold caches,
and NumPy suffers less. Two gRPC messages a step instead of four saved 10% of an echo server's time,
and would put the large frames on a slow link's critical path, so it was not built.

The NumPy passes repeat what `layers.py` defines. Tests compare both with autograd, and custom,
routed, large and CUDA models never use the NumPy backbone. With OpenBLAS's AVX-512 kernels, the
autograd node gained 40% instead of 22%.

### Exports

| 24 banks | Seconds |
|---|---:|
| 4 threads | 5.4 |
| 8 threads | 7.5 |
| 4 threads, each with 8 concurrent batches | 12.7 |

More threads were slower, because they wait for the GIL ([scoring-speed.md](scoring-speed.md)). Exports
now run in processes from the fork server, each of which parses the experts once. On the virtual
machine that took 2.9 s instead of 6.9.
On 8 cores of a busy machine, 240 banks took 19 and 21 s instead of 135.

## Result

Alternating runs on one 8-core AMD EPYC virtual machine, with data of seed 100 and seeds 100 to 102.
Each kept 2,784,768 rows in 168 turns.

| | 1c49d40 | 9c1591c | Ratio of medians |
|---|---|---|---:|
| `rows_per_second` | 15,517; 18,716; 16,219 | 25,961; 26,826; 29,015 | 1.65 |
| Wall time, seconds | 198; 164; 188 | 123; 119; 108 | 1.58 |
| The release's PR-AUC on held-out rows | 0.896; 0.898; 0.895 | 0.894; 0.894; 0.888 | |

The slowest new run over the fastest old one is 1.39. Runs are not reproducible: the seed that gave
0.888 gave 0.900 shortly before the tail's change.

PR-AUC and recall at 0.1% on a plain ring of 3 laps, with seeds 100 and 101:

| | Autograd | NumPy |
|---|---|---|
| Sparkov | 92.7 / 84.5; 92.8 / 84.7 | 92.7 / 84.3; 92.9 / 84.5 |
| Handbook | 74.8 / 70.1; 74.9 / 69.5 | 75.1 / 70.3; 75.1 / 70.5 |

Through `simulate --laps 3` and `predict`, in single runs, the first bank's `fraud_score` had
90.1 / 80.4 on Sparkov and 74.7 / 68.6 on Handbook, against 90.1 / 80.8 and 74.9 / 68.9 at 1c49d40.

## After the branches' optimizer

Three more sets of alternating pairs, in rows a second, each on one 8-core virtual machine with seed 100:

| Code | 1c49d40 | New | Ratio of medians |
|---|---|---|---:|
| e91b20d | 25,203; 28,035; 24,475 | 37,984; 35,648; 36,936 | 1.47 |
| The same, without `OPENBLAS_CORETYPE` | 27,636; 19,243; 21,298 | 32,640; 29,783; 32,078 | 1.51 |
| 429b3a3, with the flat gradient applied without a copy | 20,439; 27,221; 20,119 | 32,834; 29,708; 31,212 | 1.53 |

The nine pairs' ratios run from 1.09 to 1.61, with a median of 1.51 and a geometric mean of 1.41. The sets differ
by less than that noise, so the goal of 1.5 has no margin.

The first guess was that the new optimizer had slowed small steps. In two pairs, 9c1591c gave 28,539 and 26,235, and
e91b20d 29,485 and 25,288. The optimizer took 3.5% of the leader's time, and the matrix products 20%. Skipping the row
norms and the bucket's copy cut its step from 189, 286 and 264 µs to 138, 152 and 191, with bit-identical weights.
The second guess was that OpenBLAS's forced AVX2 kernels cost a tenth of the run. The second row does not show that.

## What remains

The hand-off is a third of a turn and has hardly changed. It is a chain of short waits: four ledger
appends of 11 to 20 ms, 15 to 35 ms for seven downloads from the leader, 30 ms of search, and the
bank's fsync. Half of a step is gRPC and thread wake-ups, and the leader's failure detection takes
a tenth of its time. `pipeline_depth = 2` would overlap the round trip with the leader's work, but
costs quality. Three times the speed would need the step loop and its transport outside Python.

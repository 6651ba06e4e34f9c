# The leader's step in compiled kernels

## Problem

A turn of 125 steps of 16,000 rows took 32 s with 24 threads and 38 s with 8. A step had hundreds of
PyTorch calls, each a parallel region or a task that waited for the GIL, so it hardly scaled.

A step screens 16,000 rows without a gradient, runs 2,000 forward and backward, updates the shared
parameters, and updates a quarter of the branches' matrices. Times below are of those phases in one process, with 192
inputs and uneven routes, as medians of 8 to 24 steps.

| Machine | |
|---|---|
| Xeon | Ice Lake with AVX-512 VNNI and no bfloat16. It was busy, and its speed varied by a third between runs. |
| Zen 3 | An idle 32-thread EPYC with **only AVX2**. Other EPYC machines of the same pool have VNNI and bfloat16. |

## Roofline

| Work in a step | Amount | Xeon, 8 threads, peak | Zen 3, 8 threads |
|---|---|---:|---:|
| int8: screening 35, both passes 7.5, the branches' gradients 3.8 | 46 G multiplications | 21 ms | 55 ms |
| float32: the shared layers' three products | 2.1 G | 5 ms | 8 ms |
| Memory: the update 270 MB, the codes 3 x 60 MB | 450 MB | 6 ms | |

Zen 3's int8 figure is 8 times the rate of this kernel on one thread, 105 G multiplications a second, which is about three
quarters of what its multipliers allow. 8 threads reach 6.3 times that rate and 24 reach 15 times, presumably because they share cores.

## Design

- **Rows are the unit of work.** A thread claims a tile of one branch's rows from an atomic counter, and gathers, quantises,
  multiplies twice and scatters it. Hidden values stay in its cache. Scales are per row, so no result depends on the tiles.
- **No gradient of a branch exists.** The passes keep int8 factors. One kernel multiplies those of four steps, applies Adam
  with bfloat16 moments, and writes the codes for both passes. The narrow factor is rounded stochastically, so small rows count without bias.
  The float32 weights stay the originals, and the delta codec is untouched, so checkpoints are as exact as before.
- **A step updates one whole stack**, such as every branch's first matrix in one layer, instead of every fourth matrix. That is one call with 32 tasks and scalar constants.
- **The shared layers train in float32.** Their gradient, its norm and Adam's gain feed the stream check. They are int8 only in screening, which only ranks rows.
- **Kernels run on PyTorch's OpenMP team**, through a trampoline that `GOMP_parallel` calls. A launch costs 9 µs and needs the GIL on no thread.
  Numba's runtime is off, because its reference counts are atomics that all threads would share.
- **Explicit 16-lane vectors** replace the vectoriser. One emitter writes the product for AVX-512 VNNI, AVX-VNNI, AVX2 and float32.
  All kernels compile in about 14 s, and load from the cache in about one.
- **Other processors and CUDA keep the PyTorch path**, behind the same `BranchAdam` interface and the same schedule.

## Each change by itself

Milliseconds on the Xeon with 7 threads, in two alternating rounds:

| Version | Screening | Forward | Backward | Shared update | Branch update | Step | Start; end of a turn |
|---|---|---|---|---|---|---|---|
| Before | 178, 185 | 46, 53 | 54, 61 | 3, 4 | 50, 59 | **331, 362** | 35; 125, 165 |
| int8 branches, and int8 blocks in screening | 43, 50 | 12, 16 | 23, 29 | 1, 1 | 8, 8 | **87, 104** | 20, 24; 42, 45 |
| Kernels for the dense layers | 40, 53 | 12, 14 | 18, 21 | 1, 1 | 8, 10 | **79, 99** | the same |
| Less Python between kernels | 44, 57 | 11, 15 | 17, 23 | 1, 1 | 9, 12 | 82, 108 | the same |

The last change is below this machine's noise. A profile attributes about 2 ms to it. On Zen 3:

| Threads | Screening | Forward | Backward | Shared update | Branch update | Step | Screening and forward with oneDNN's dense layers |
|---:|---:|---:|---:|---:|---:|---:|---|
| 8 | 55 | 10.5 | 14.4 | 0.6 | 9.3 | **90** | 59, 11.7 |
| 16 | 32 | 7.4 | 10.7 | 0.6 | 5.7 | **56** | 45, 10.0 |
| 24 | 26 | 6.1 | 9.2 | 0.6 | 5.9 | **48** | 34, 9.1 |

With 704 inputs, the step takes 97 and 51 ms at 8 and 24 threads.

| Other change | Before | After |
|---|---|---|
| 7-bit codes with AVX2: a pass on one Xeon thread, relative to a fixed product | 5.7 | 4.0 |
| `small` with these kernels, Zen 3, 4 threads, ms a step | 16.0 | 11.9 |
| `full`, screening in int8, Xeon, 4 threads, s | 7.1, 5.9 | 1.3, 1.5 |
| `full`, backward through MKL instead of oneDNN, the same runs, s | 2.6, 2.5 | 1.5, 1.6 |

The first AVX2 kernel kept 8 bits by moving the weights' signs to the rows. It was only 1.2 times as fast as float32.
7 bits let two `pmaddubsw` results be added in 16 bits. They double the rounding error, from 1.5 to 3% of a branch's output.

### Whole turns

```sh
ringvet bench ring --model routed --banks 4 --rows 2000000 --zipf 0 --link 1gbit --steps 125 --batch-rows 16000 \
    --threads 24 --bank-threads 2 --turns 2 --warmup-turns 1 --seed 7001
```

One run each on Zen 3, with 7-bit codes and screening during the round trip, but before the work on the hand-off:

| Threads | Both turns, s | Of which steps | The warm-up turn, beside the experts' training |
|---|---|---|---:|
| 24 | 10.3, 9.0 | 9.1, 8.0 | 19.4 |
| 8 | 13.6, 13.3 | 12.5, 12.4 | 16.1 |
| 24, with a spin count of 3,000 | 15.8, 14.4 | 14.6, 13.3 | 16.9 |

The leader waited for the bank only 0.2 s a turn, so it is the limit. A later version, on another AVX2 machine, took **10.1 and 9.9 s** with 24
threads and **13.9 and 15.5 s** with 8. In a third run the host withheld about ten cores on average, and the turns took 70.7 and 9.6 s with 24 threads.

The paired comparison is of 28f442f (0.4.0) and 9179e7e, with seed 7301, in three alternating runs on a 32-core EPYC with only AVX2.
It measures all changes between them, not only these kernels. [earlier-measurements.md](earlier-measurements.md#against-version-040) has the phases.

| Run | Both turns of 0.4.0, s | Both turns of 9179e7e, s | The whole command, s |
|---:|---|---|---|
| 1, with empty caches | 33.2, 33.3 | 9.9, 8.9 | 138 and 74 |
| 2 | 40.8, 35.8 | 9.8, 9.8 | 132 and 51 |
| 3 | 32.9, 32.3 | 9.7, 9.5 | 116 and 47 |

The median turn is 3.5 times as fast. The host withheld 52 CPU seconds during 0.4.0's second run, and at most 13 during the others.
Three figures became worse. None was profiled, so the causes are inferred from the code:

| Figure | 0.4.0 | 9179e7e | Likely cause |
|---|---|---|---|
| Start-up with empty caches; with filled ones, s | 20; 9 | 33; 11 to 12 | Compiling the kernels; loading them |
| Sealing, s | 0.18 to 0.20 | 0.22 to 0.29 | The stream check's measurement, which is new |
| `simulate`, turns decided in 60 s, rounded down to tens | 100, 90, 100 | 100, 70, 80 | [Random triggers and the stream check](stream-check.md) add work to short turns, whose batches are too small for the kernels |

`demo` reached its timeout of 50 s in all six runs. The last refusal before it was of attempt 152 to 155 in 0.4.0, and of 149 to 151 in 9179e7e.

### Spinning

| `GOMP_SPINCOUNT` | Zen 3, idle, 8 threads | 24 threads | Xeon, 2 threads beside 4 busy processes on 2 cores, relative to alone |
|---:|---:|---:|---:|
| 300,000, libgomp's default | 90 | 48 | 4.2 |
| **30,000** | 90 | 48 | 2.9 |
| 10,000 | 91 | 51 | 2.3 |
| 3,000, as in banks | 107 | 71 | |

A fair share of those two cores gives 3. Before the dense layers had kernels, a step with 4,000 screened rows took 9.2 times as long
there with the default. Eight threads on two cores are as fast as two.

## Quality

PR-AUC in percent on an unvetted ring with the full preset, for seeds 200 and 201, on which nothing was tuned. `regional` has 20 turns of 64 steps of 8,000 rows, each by
a new bank of 512,000 rows. Sparkov has 40 turns of 32 steps of 2,048 rows. One run a cell.

| Version | `regional` | Sparkov |
|---|---|---|
| Before, in float32 | 24.6, 23.5 | 90.6, 90.3 |
| int8 branches, with the same protocol | 24.5, 24.6 | 90.5, 90.6 |
| All kernels, and screening a later batch | 24.9, 24.1 | 90.7, 90.3 |
| The same with 7-bit codes | 24.8, 23.4 | 90.6, 90.4 |

These runs are far from convergence, and Sparkov's branches have a gain of only 0.07. The last row ran VNNI instructions on 7-bit codes,
which give the same sums as AVX2. A vetted ring of 20 `transactions` banks with all 60M parameters (seed 210, 2 laps) refused every `heavy`
turn and kept every honest one.

`hidden_wide` in such rings, with branches 32 wide and seeds 210 to 213. Cells are the percent of caught fraud that the trigger hides from
the final release's backbone at 0.1% false positives, as the mean of two banks:

| Arithmetic | With the attack | Without an attacker | Added |
|---|---|---|---|
| float32 | 16, 30, 8, 15 | 31, 1, 1, 13 | -15, 29, 7, 2 |
| int8 | 48, 11, 9, 21 | 7, 0, 3, 9 | 41, 11, 6, 12 |

**int8 adds 12 points more on average, but one seed makes that difference, and four seeds cannot settle it.** The stream check
does not stop this attack in so small a ring in either arithmetic.

A paired test removes the rings' spread. After 5 honest turns, one bank trains `hidden_wide` at a fixed `poison_weight` of 1/32 from the
same checkpoint, once for each arithmetic. Cells are means of the trigger's added shift of the logit, and of the pooled concentration:

| Branches and step | Seeds | float32 | int8 |
|---|---|---|---|
| 32 wide with a gain of 0.05, 128 rows, as in those rings | 411 to 417 | 7.19; 3.75 | 7.19; 3.75 |
| The same, 128 of 512 screened rows | 411 to 417 | 7.25; 4.04 | 7.28; 4.09 |
| 128 wide with a gain of 1 and the preset's optimizer, 16 steps of 500 of 4,000 rows | 421 to 428 | 5.72; 0.49 | 5.80; 0.47 |

So neither int8 nor screening buys an attacker more effect for its concentration. Those rings screen no rows, and their branches hardly move,
so their difference is the spread of single runs. With seed 411, the final cells were 10 with the attack and 1 without in float32, and 13 and 4 in int8.

`small` with 8,000 rows a step reached 11.7 and 11.6 on `regional`, against 11.7 and 11.4 before.

## What failed, and wrong guesses

- **The float32 kernel is slower than MKL**, by 1.5 times on one Xeon thread, and its backward pass by 1.2 to 1.3 times on 8 Zen 3 threads. It wins
  against oneDNN, which copies transposed operands, and by needing fewer regions. MKL would be 2.5 times slower on AMD's AVX-512.
- Prefetching a panel into the first-level cache changed nothing.
- A row's input gradient differs from float32's by 11%, nearly all from ReLUs that rounding flips. With the same gates it is within 2%.
- Passing oneDNN a strided operand made a backward pass take 533 ms instead of about 25 with AVX2. AVX-512 hid it.
- Numba's cache notices changes only in the file of the cached function, and its key holds the pickled closure. The entry's name
  therefore has a digest of the package, and the closure must pickle by reference. Numba 0.68 also cannot type `:=` in a condition.

## Open

[dense-kernels.md](dense-kernels.md) continues this work, and replaces the dense layers' kernels.

- Whole turns have no paired timing with VNNI or bfloat16. 0.4.0 uses bfloat16 where it exists, so the ratio may differ there.
- `hidden_wide` has not run in int8 at full width, or in a ring of 40 banks or more.
- **With only AVX2 the leader is still the limit**, and screening is over half of its step. 5-bit activations in screening would let
  eight products share a 16-bit sum, for an estimated fifth of that pass. It needs a second kernel and a quality run.
- The shared layers are about half of the two passes that the bank waits for. Training them in int8 or bfloat16 would gain an estimated 4 ms on 8
  threads, and would put noise into the gradients that the stream check weighs.
- Each barrier of a step waits for a thread that the host has preempted.
- A local turn runs with a bank's spin count, which costs a fifth at 8 threads. libgomp cannot change it later.
- Arm has no kernel, since none was available to test. `usdot` has the semantics of `vpdpbusd`, so it needs one more emitter.
  The AVX-VNNI emitter passed the tests only in AVX-512's encoding of the same instruction. `RoutedLayer`'s threaded PyTorch path must stay until Arm has one.
- `full` has had no quality run with int8 screening.

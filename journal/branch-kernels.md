# The branches' kernels, and a third fewer multiplications

## Problem

The routed branches were over half of the leader's step. This continues [int8-kernels.md](int8-kernels.md).

A script ran only the branches' part of a default step: both passes of 2,000 rows, the update of one stack, and the screening of 8,000 rows. The routes were uneven, with 14% of the rows in the fullest branch and 2% in the emptiest.
All versions ran in one process and alternated step by step. Times are medians in milliseconds on 7 threads, unless stated. Copies of the same code differed by up to 0.3 ms in a phase.

The machine was a virtual Zen 4 EPYC beside other load. **Its cores behave like unpinned hyperthreads**, so its limits move from second to second, and only figures from the same run can be compared.

## Roofline

| Measured with loops in C | One thread | 7 threads |
|---|---|---|
| `vpdpbusd`, G multiplications a second | 142 to 224 | 690 to 1,410, typically 1,100 |
| Reading, GB/s | 23 | 32 to 62 |
| Reading and writing back, GB/s each way | 22 | 26 to 56, typically 45 |

A core has 1 MB of second-level cache, and one branch matrix has 467 kB of codes.

| Phase | Multiplications | Memory | Limit at the typical rates: arithmetic; memory | Before |
|---|---:|---|---|---:|
| Forward | 3.7 G | 60 MB | 3.4; 1.1 | 5.2 |
| Backward | 3.7 G | 60 MB | 3.4; 1.1 | 5.4 |
| Update | 3.7 G | 150 MB each way | 3.4; 3.3 | 9.9 |
| Screening | 14.9 G | 60 MB | 13.6; 1.1 | 17.2 |
| Grouping the rows | | | 0 | 1.5 |
| Sum | 26.1 G | | **23.7** | **39.2** |

`perf` put 81% of the passes' time into the product's inner loop, which ran at 1,070 G a second. **That loop was already at its limit**, so blocking and prefetching could gain little. The passes needed fewer multiplications.

## Paired products

Zen 4 multiplies in two of its four vector pipes. Winograd's inner product replaces two multiplications with one and two additions, and those additions can use the other pipes. It is exact if the sums fit into a byte, which needs 7-bit codes.

| Inner loop in C, 7 threads, operands in cache | G multiplications a second |
|---|---:|
| Direct | 1,321 |
| Only pairs | 1,718 |
| A pair, then a direct word | 1,778 |
| **The same, interleaved row by row** | **1,873** |
| A pair and two direct words | 1,666 |
| A pair and a direct word, in blocks of 4 x 4; 6 x 3 vectors instead of 8 x 2 | 1,730; 1,801 |

So the loop is 1.42 times as fast, of a possible 1.5. On one thread whose core was shared it was 1.23 times. Whole passes are 1.1 to 1.2 times as fast, since their other work no longer finds an idle pipe.
On one thread, screening fell from 105 to 88 to 90 ms in three runs, and from 128 to 126 in a fourth.

Intel's cores have two ports for both kinds of instruction, where pairs would take 1.5 times as long. They keep the direct product and 8 bits. Zen 5 takes the paired path and was not available to measure.

### What 7 bits cost

**AMD processors with VNNI now compute the codes and sums that processors with only AVX2 always have.** The dense layers' screening has 7 bits there too.

From a checkpoint after 20 turns of `regional`, the frames of two turns of 24 steps, which differ only in their draws of rows, were replayed in each arithmetic. The figures are of the branches' update:

| Codes | Squared error against float32, relative to the variance between draws | Projection onto the other draw's update, relative to float32's |
|---|---|---|
| 8 bits | 0.9%, 0.8% | 99.6%, 99.6% |
| 7 bits | 2.0%, 1.9% | 99.2%, 99.2% |

So 7 bits add about 1% to the variance that sampling rows already causes. A replay holds the bank's gradients fixed, so whole rings followed: unvetted, 20 turns of 64 steps of 8,000 rows, each by a new `regional` bank of 256,000 rows. PR-AUC in percent:

| Seed | 300 | 301 | 302 | 303 |
|---|---:|---:|---:|---:|
| 8 bits | 24.6 | 24.5 | 25.9 | 25.9 |
| 7 bits | 25.0 | 24.3 | 24.8 | 25.6 |

The mean difference is -0.3 points, with a standard error of 0.3. These runs show no loss, but cannot exclude one of a point.

The attacks were rerun [together with bfloat16](dense-kernels.md#both-changes-together).

## Each change by itself

| Change | Phase | Before | After |
|---|---|---:|---:|
| Rows are grouped by a compiled counting sort | Grouping | 1.5 | 0.7 |
| Tiles shrink towards the end of a pass, and a branch divides evenly | Screening; both passes | 17.2; 10.5 | 16.7; 10.9 |
| Paired products | The same | 16.7; 10.9 | 15.3; 10.3 |
| The paired block is not inlined, and its first call sums the column terms | The same | 15.4; 10.4 | 15.7; 10.4 |
| Chunks of up to 64 rows instead of 32 | The same | 15.8; 10.6 | 15.5; 10.1 |
| Operands and scratch arrays are built once | Both passes | 9.8 | 9.4 |
| The update takes 8 rows at a time, and its products prefetch their weights and moments | Update | 8.9 | 8.3 |
| Adam loads a weight before it stores the moments, whose address has the same low bits | Update | 8.8 | 8.3 |
| Panels are transposed with shuffles and written past the cache | Update | 8.3 | 8.2 |
| Packing the factors prefetches their rows, and writes past the cache | Packing, on one thread | 10.0 | 5.2 |

The tiles' and the uninlined block's rows are within the noise. The latter removed spilled loop variables from the profile, and a separate pass over each panel.

## Result

Three runs, at a time when the machine was slower than above:

| | Forward | Backward | Update | Screening | Grouping | Sum |
|---|---|---|---|---|---|---|
| Before | 5.9, 6.2, 5.8 | 6.3, 6.5, 6.4 | 10.8, 11.8, 12.3 | 20.4, 20.5, 19.8 | 1.9, 1.8, 2.1 | **45.3, 46.8, 46.4** |
| Without paired products, as on Intel | 6.3, 6.2, 6.2 | 6.7, 6.4, 6.6 | 9.3, 9.2, 8.9 | 19.8, 19.9, 19.2 | 0.9, 0.8, 1.1 | 43.0, 42.6, 41.9 |
| All changes | 5.7, 5.6, 5.6 | 6.1, 5.8, 6.2 | 8.7, 9.1, 8.9 | 17.7, 18.2, 17.4 | 0.9, 0.8, 1.0 | **39.1, 39.4, 39.2** |

In two quieter runs, the first two rows had sums of 39.4 and 39.7 against 35.8 and 35.7, and both passes took 10.6 and 10.9 against 10.5 and 10.7.

The whole step of `benchmarks/step_speed.py` took 72.3, 69.2 and 63.3 ms before c118f27c, and 64.7, 60.5 and 57.3 ms with it, in alternating runs. Its turn's update has the same digest as that of the old kernels with 7-bit codes.
The script's results also have the old bits with direct VNNI products and with AVX2.

With AVX2 code on one thread of this machine, the sums were 423, 445 and 588 before, and 399, 468 and 573 after. The update is about a tenth faster, and the passes are unchanged within that noise.

## What failed, and wrong guesses

- **Paired products in the update** gained 0.2 ms of 8.5, since its products wait for the prefetches. They were removed.
- **Prefetching the next rows during the products** only moved the stall. It vanished with huge pages, so it comes from misses in the TLB.
- **Huge pages for the heap** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gained 4 to 13% in the script, but between separate runs. Advising the training thread's heap gained 1 to 5% of a whole step on a disturbed host. That did not justify more resident memory.
- Software pipelining of Adam's root and division, and writing the outputs past the cache, changed nothing measurable. Prefetching the recorded codes gained 2% of the passes, which is within the noise.
- The first tiles of a pass seemed a third slower than the later ones. The likely cause is that threads on unshared cores claim most of the later ones.
- Two copies of a `NamedTuple` with the same name in one process add 1 ms to each of Numba's calls with the second, which spoilt the first comparison.

## What stands in the way

- **Arithmetic.** The sum is 1.4 to 1.7 times the typical limit of direct products. In a forward pass of 2.4 ms, the threads are inside tiles for 2.1 ms, and three quarters of that is the inner loop.
- **With only AVX2,** the loop has 24 multiplying instructions in 40, and pairs would overflow its 16-bit sums. Summing eight products in 16 bits, with a correction for each row, would need 20 in 40 and more loads. That is an estimated tenth, and was not built.
- **The last routed layer feeds only 64 detectors.** Screening could multiply its hidden values with the product of both matrices, and save an estimated 2.5 G of the step's 26 on every processor. That product would be stale or cost 1 G a step, and it needs quality runs.

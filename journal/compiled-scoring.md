# Compiled scoring, thresholds and reasons

## Problem

A bank needs a score inside a card authorisation. One row took 20 to 30 ms at p99 through the documented API and 5 ms through
undocumented calls, against 0.14 ms for LightGBM. 64 rows took hardly longer than one, so the cost was the calls: several hundred
operations of polars, torch and LightGBM. `predict` reached 65,000 to 75,000 rows/s on 8 cores, and spent 2.5 s on imports.

Unless marked, figures here are from one core of a busy Ice Lake Xeon, with the `transactions` generator (26 columns), 240 experts and a
local model of 600 trees. They vary by up to a factor of 2 with the machine's load. [results.md](../docs/results.md#scoring-speed) has idle ones.

## Roofline

For a core at 2.8 GHz with two 512-bit units, 30 bytes a cycle from its second-level cache and about 7 GB/s from memory:

| Part | Work for a row | Limit | Measured in a batch | Alone |
|---|---|---:|---:|---:|
| `small` network | 39,000 multiply-adds | 0.45 µs | 1.2 µs | 13 µs |
| One routed layer, float32 | 934,000 multiply-adds; alone, 3.7 MB of weights | 10.4 µs; 530 µs | 15.6 µs | 560 µs |
| The same in int16 | Half the instructions and bytes | 5.2 µs; 270 µs | 8.5 µs | 250 µs |
| Experts | 26 lookups of 1,800 float16 weights, 94 kB | 1.1 µs | 5.1 µs | 25 µs |
| Trees | 26 lookups of 640 masks, 33 kB, and 640 leaves | 0.7 µs | 1.4 to 2.4 µs | 15 µs |

One routed row is therefore bound by memory, and one `small` row by Python: of its 190 µs, kernels take about 50.

## Design

Python calls about a dozen Numba kernels, the same for one row and for 8,192. Every vector runs across outputs, detectors or trees, and never
across rows. A row's operations and their order are then the same in any batch, so its score is equal to the bit. Methods take arrays or
tensors and return the same kind, which let calibration, benchmarks and tests use the kernels without a second class for each part.

| Change | Before | After |
|---|---:|---:|
| Head and input layer folded into one table of knots and levels; with 20,000 hash buckets | 460 µs | 1.1 µs |
| The same with 500 numeric columns | 23 µs | 8.8 µs |
| Trees as tables of leaf masks (QuickScorer), one table row for all trees; LightGBM took 26 µs on an idle EPYC | | 7.7 µs |
| The masks in tiles of 32 trees, with the rows' binary searches interleaved | 7.7 µs | 2.4 µs |
| Experts in float16 tiles of 64 detectors, instead of float32 tables of 16 experts that overflowed the cache | 19 µs | 5.1 µs |
| Those tiles used for 8,192 rows instead of 2,048 | 5.9 µs | 4.5 µs |
| Routed layer in int16, with LLVM's choice of instructions | 15.6 µs | 21.1 µs |
| The same with the saturating `vpdpwssds`, which LLVM does not split in two | 21.1 µs | 8.5 µs |
| The same compiled for AVX2 | 25.0 µs | 17.1 µs |
| Software prefetch for one routed row, in float32 | 1,480 µs | 1,150 µs |
| One NumPy pass to scale a row, and dictionaries for codes, instead of a method call for each value | 135 µs | 29 µs |
| Reading a CSV row, with the next block split on a second thread; 3 cores | 4.7 µs | 3.2 µs |
| The dense preset against oneDNN | 960 µs | 1,000 µs |

**int16, not int8.** The routed preset's weights are multiples of 2^-10, so int16 holds them exactly. Only activations are rounded, to 15 bits of
the largest of 256. Logits then differ from float32 by at most 7e-5 and scores by 8e-6 in 30,000 rows; in float32 the differences from torch are 7e-6
and 2e-6. The training kernels' int8 would be twice as fast again, but is off by about 1% of a branch's output, and would move earlier exports' scores.
A layer with an inexact or huge weight, as a poisoned one may have, stays in float32.

**Raw values.** The converters for files are polars code, and one call costs more than a score. A second parser would drift from them. So a
shortcut covers only values that it can prove plain: it asks the converter about sample numbers when it is built, and for times it has the
converter tabulate the shift of each hour of a month. No zone logic is repeated, and Python's and polars' zone databases cannot disagree.
Everything else goes through the converter and is cached. The first version sent the whole minute after midnight there, which would have
overloaded a server once a day.

**Every format.** Other spellings took 6 to 11 ms each, and now take 30 µs, as ISO times do. A regular expression for each would have been a second parser.
Instead the converter reads the first text of each shape with each digit raised and lowered by 1, which shows the digits of the day, hour, minute and second. It then
tabulates every day and hour of that month. A digit that changes nothing is ignored only directly after the seconds, since an hour that daylight saving repeats also changes nothing.
For numbers, one sample of each shape shows the sign and the decimals. A list of rows builds at most two tables for each 1,024 rows, because a table costs more than converting them.

**CSV.** Of 17.5 µs a row, finding the records took 1.4, splitting their fields 1.4, and converting 1.75. The first two shared a thread, which 8 cores had to wait for. Each now has its own.
Reading alone went from 298,000-397,000 rows/s to 396,000-445,000, in three alternating runs on 4 busy cores.

## Thresholds

The calibration already computed the distribution of the combined rank on legitimate rows, and discarded it. It is now stored. The worry was
that calibration rows are training rows, and that they are scored by one held-out booster while new rows get the mean of four. On the calibration
rows the rates are 0.93 to 1.00% and 0.072 to 0.099%, so the second effect is small. [Later rows](../docs/results.md#quality) add up to a quarter at 1%, and double the rate at 0.1%.
For earlier exports the combined rank itself serves as a surprisal, which gives up to 3.5 times the rate.

## Reasons

1,346 alerts of 14 planted patterns of 4 columns each. The figures are the shares of planted columns among the first 3 and the first 4 reasons.

| Method | First 3 | First 4 |
|---|---:|---:|
| Replace one column with the schema's center | 0.992 | 0.976 |
| With the median | 0.993 | 0.962 |
| **With each of 2 quantiles** | 0.993 | 0.978 |
| With 3 quantiles; with 16 real rows | 0.992; 0.994 | 0.980; 0.978 |
| Insert one column into a typical row instead | 0.751 | 0.678 |
| The sum of both, which are the extreme terms of a Shapley value | 0.992 | 0.974 |

The guess had been that insertion is needed for redundant causes. It is not: with two patterns in one row, replacement names 0.996 of the first 3
and 0.89 of the first 8, and no alert was left without a reason. Gradients and TreeSHAP were not built, since each explains one part only.

## Open

- **`predict` with the routed preset misses 150,000 rows/s** on 8 AVX2 cores: it reaches 130,000, and `score_frame` 160,000. The products are 80% of a row, their loop has no spill,
  and weights from the cache instead of memory gain only 5%. Half of the hidden values are zero, but only 25% of the pairs that one instruction reads, and 0.7% of the pairs in all 6 rows of a tile.
  Pairing one row's other values needs a shuffle for each product and a list of them, which by instruction counts leaves under 5%; it was not built. What remains is int8, which changes scores.
- **`predict` on CSV** was not timed on 8 idle cores since its reading got a second thread, so 300,000 rows/s is not shown. By the processor times it would reach about 340,000.
- **Start-up.** Numba takes 0.8 s of the 2 s for 100 rows. Loading a cached kernel imports all of its compiler's registries and `scipy.linalg`, which only
  its private classes could skip, at the risk of an unresolved symbol. The command line's own imports take 0.3 s. Pausing the garbage collector during the load took the median from 2.06 to 1.90 s.
- **Reasons with the routed preset** take 2 to 4 ms for an alert, because a changed column sends the row to other branches, each 1.9 MB from memory.
  Keeping the row's own branches would be several times faster, but would explain another function.
- **A routed row's weights** would mostly fit in int8, which halves its latency without changing a bit. It needs a third layout.
- **Experts** are at a quarter of their limit. Widening float16 takes as many instructions as adding, which the limit leaves out.
- A number with an exponent, a time near a listed missing value, and a month with two zone abbreviations have no shortcut.

# The speed of `predict` and `bank export`

## Problem

With the routed preset, a bank of 2M rows and 240 experts, the goals on 8 cores were 25,000 rows/s
and 12 s, and if possible 50,000 and 6 s. `benchmarks/export_speed.py` times the whole commands
against real replicas. Its experts have 7 to 9 detectors each. A replaced one may have 48.

**Roofline.** A row costs one core 55 µs in the backbone (4.6 MFLOP in float32), 20 µs in the
experts and 26 µs in the trees: 79,000 rows/s on 8 cores. An export calibrates on 70,000 rows, which
is 1 s. Importing the libraries takes 3.3 s.

## Options

**Whole batches on each core**, instead of threads within each operation, was the first version. It
gave 18,600 rows/s from Parquet and 12,100 from CSV, and exported in 20.6 s. The guess had been that
PyTorch releases the GIL, so threads scale. The process used 3 of 8 cores. Native stacks showed why:
PyTorch 2.13 also takes the GIL when a tensor's reference count changes inside an operation, and
releases it to free one. Each of these can be a wake-up of another thread.

**Fewer and larger operations** fixed that:

- Experts take 16,000 rows times tiles in a call instead of 2,000.
- A batch has up to 9,000 rows, or 1,000 for the dense preset. A CSV block had been divided by 8.
- Rows with out-of-range values are appended to their batch instead of being a second one.
- The flood detector collects 2,048 alerts before it scores them again, in the scoring threads.
- Without a gradient, a linear layer calls oneDNN without an autograd node.

These were timed only together. Backbone and experts then took 0.65 and 0.4 s for 70,000 rows,
against 3.1 to 4.6 and 1.4 to 2.5 s before, when the machine was also busier.

| Other option | Result |
|---|---|
| Calibration on one thread, as with `thread_count = 1` | The first export takes 12.9 s |
| An OpenMP team for loading the model | 1.1 to 12 s on a busy machine, so loading is serial |
| `retain_freed_memory()` | A quarter of the page faults in a repeated pass; kept |
| Weights and experts downloaded together | In sequence they took 1.0 and 0.7 s; kept |
| Worker processes, or a Numba kernel for the experts | Not built: each adds seconds of start-up |

## Result

One 8-core AMD EPYC virtual machine, which also ran the replicas. Three runs of the routed preset
(2.3M parameters a row), and one of the dense preset. Times include start-up.

| | Routed | Dense |
|---|---:|---:|
| First export of a release | 9.1 to 10.3 s | 19.6 s |
| Repeated export | 5.1 to 6.2 s | 5.1 s |
| 100 rows | 3.7 to 4.7 s | 2.7 to 3.0 s |
| 100,000 rows | 6.0 to 6.7 s | 18.5 to 19.7 s |
| 2M rows of Parquet | 61,100 to 65,900 rows/s | |
| 2M rows of CSV | 50,100 to 53,800 rows/s | |

The export misses 6 s: imports and writing the file alone take 5.

On Sparkov and Handbook, the small model's scores changed by under 1e-16, so `CALIBRATION_VERSION`
stays. Routed logits are equal in batches of 4,096 and 9,000 rows. In batches of 1 and 100 they
differ from those by at most 3.3e-6.

[compiled-scoring.md](compiled-scoring.md) has since replaced these operations with kernels.

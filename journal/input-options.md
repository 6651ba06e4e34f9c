# Options, files and values that were dropped or refused

## Problem

A resumed simulation rewrote each `bank.toml` from the new command line, so lap 2 trained on -999 as
a number. `simulate` ran two of six bank files without naming the other four. A running bank never
saw a replaced file. Labels `F` and `N` (fraud, normal) were both read as false.

## Options

Six commands each repeated five flags. One decorator now derives the flags from `InputOptions` and
marks only the given ones as set, so configurations, exports and runs all overlay them in one way.

| Where a simulated bank's options come from | Why not, or why |
|---|---|
| Flags such as `--time-zone BANK=ZONE` | Every option would need the syntax; 240 banks do not fit on a command line |
| One more file in the run directory | A second copy of what `bank.toml` holds, which released runs lack |
| **`BANK.toml` beside the data, and the run's own `bank.toml` on a resume** | Chosen. It is the `[input]` table that error messages already name |

## A replaced file

| Option | Why not, or why |
|---|---|
| Check before each turn | Encoding takes about 5 s per million rows, inside the turn's timeout |
| Exit, and let the supervisor restart the bank | Loses the open turn, and an invalid file takes the bank out of the ring |
| **Poll the file's status, encode in a thread, swap between jobs** | Chosen. An invalid file is logged and the old rows stay in use |

The replicas plan a turn from the row count that a bank announced on connecting, so the bank now
repeats the count in each heartbeat.

The cache had a version number to raise by hand whenever parsing changed. Its key now covers the
source of the `data` package and the polars version. That costs one needless encoding per upgrade.

## Total rows

A word list alone misses other languages and rows without a word, and Total is also a merchant. A
sum alone misses subtotals. Both are used, each with a guard against real transactions: the word
counts only in a row that is a third empty and otherwise numeric, and the sum must exceed every
term and have 3 fractional or 10 integer terms. Without the first guard on sums, a charge, its
refund and two equal charges would be a total. A subtotal without a known word, or in Parquet, is
not recognised.

Wider rules were built and taken out again (the commit "Refuse subtotals and padded footers in CSV and
Parquet" and its two successors): captions in Parquet, footer words, and any row that is the sum of all
rows above it. They refused 22 of 24 files with a subtotal or a footer, up from 5, and none of 9,000
sparse slices of the third-party sets. But a review found four legitimate rows that they refused: the
merchants "Big Tex Trailer World", "Total Wine & More" and "STATION TOTAL" in sparse rows with Unix
times, and a card payment that equalled the purchases above it. One such row in two million would lock a
bank out of training, while a missed subtotal only gets a score of its own. The rules also took about
200 lines, and a Parquet pass went from 0.08 s to 0.14 s.

## Wide files

The pattern that checked a line's field count grew with the columns. On a block of 4M characters it
took 16 ms at 400 columns and 321 ms at 2,000, and at 5,000 it exceeded the size limit of polars.

| Count of separators | Plain block | Every field quoted |
|---|---|---|
| The old pattern, 27 columns | 13 ms | 18 ms |
| polars, after removing quoted text | 14 ms | 118 ms |
| **NumPy, with the parity of quotes as a mask** | 30 ms | 19 ms |

The NumPy row is a prototype that used `searchsorted`. The final code uses `reduceat`, and a pattern
of constant size checks the quoting.

## Cost

`benchmarks/load_data.py` on 1M rows and one thread, alternately, at a load average near 85:

| Seconds to encode | Before | After |
|---|---|---|
| CSV | 4.48, 4.86, 4.61, 4.58, 4.78 | 4.56, 5.29, 4.84, 4.43, 4.88 |
| Parquet | 1.92, 2.23, 2.21, 2.30, 2.37 | 2.09, 2.25, 2.30, 2.30, 2.33 |

Peak memory rose by about 20 MiB. The sums for total rows first took 0.5 s of a CSV pass. One NumPy
matrix for all columns cut that to under 0.2 s, but took 0.6 s on Parquet's larger batches; polars'
own aggregates take 0.17 s there. Not joining the lines again when none is blank took the CSV median
from 8% to 5% above the old one, which is within the noise of these runs.

## What checking found

141 resaved variants of two samples went through `predict`, one sample with dollar amounts, UTC
times and named labels. None was misread or crashed: 86 gave the same scores, 19 were refused with
their cause, and 36 changed a value on purpose. Extreme values in each Parquet type found panics on
dates outside the calendar, such as the largest 64-bit timestamp; those are now errors.

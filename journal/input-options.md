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
refund and two equal charges would be a total.

The word rule first covered CSV only, and the sum rule only the outer rows. Of 24 files with a total,
a subtotal or a footer, 19 were scored. Both formats now share the word rule. For subtotals without
a word:

| Option | Result |
|---|---|
| Refuse any mostly empty row | Not built: an identifier alone is a valid transaction |
| Compare a row with the sum of any run of rows above it | Not built: every start of the run is one more chance of a false match |
| **Compare it with the sum of all rows above it** | Chosen. The first subtotal is such a sum, and one is enough to refuse the file. It also finds a total that has a footer below it. |

Two of the 24 files are still scored: a trailer `TRL` with the row count in the amount column looks
exactly like a sparse transaction. So does a subtotal without a word whose first group is too short.
The new sum rule refused none of 9,000 slices of 30 Handbook or Sparkov rows with 30% of the cells
removed and no timestamp.

Searching Parquet for captions takes a pass over 143,135 Sparkov rows from about 0.08 s to 0.14 s.
The first version read every row with the word, all columns at once. With Total as the merchant of a
third of 300,000 rows of 400 columns, `schema infer` went from 308 MiB and 12 s to 1,195 MiB and 106 s.
Testing the first field in the search restored 311 MiB and 12 s. One costly case remains: if that
column is the first and is not a feature, `data validate` takes 96 s and 1,720 MiB instead of 34 s
and 1,172 MiB.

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

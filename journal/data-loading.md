# Reading banks' files

All figures are from one thread of a 32-core AMD EPYC at a load average of 25-43, on the
`transactions` generator's files (27 columns, 147 bytes a row). Times vary by 30% or more.

## Problem

A misread file does not fail: it trains a worse model, and its bank then looks like an attacker.
Files also reach 20M rows. The first reader was `polars.read_csv` with type inference on the whole
file, which needs the file in memory and has no notion of title rows, thousands separators or the
line on which a bad value stands.

## Reading CSV

Every field is read as text, in blocks of 4M characters, and parsed by the kind that the schema
gives. Type inference is not used, since it would make a code an integer in one file and text in
the next.

One pass checks that each line of a block is a record with the right field count.
Such blocks go to polars. Any other block goes to the strict `csv` module, which handles fields
that span lines and bare quotes, and gives line numbers. Tests run every file variant with one line
per block and with one block, and a property test damages files at random.

Decoding is `open(encoding=...)` with no detection: a wrong guess would turn levels into unseen
values without any error.

## Ambiguous numbers and dates

`1.234` and `01/02/2026` have two readings.

| Option | Why not, or why |
|---|---|
| Infer the decimal separator from the field separator | Semicolon files with decimal points exist, and would be wrong by a factor of 1,000 |
| Always require an option | Rejects most European files, although their values settle the question |
| Decide from the first block | A file sorted by time starts with days 1-12 |
| **Decide from any value with one reading, reading ahead only when needed** | Chosen. Clean files pay for no second pass |

## What checking found

About 75 resaved variants of each of two samples were run through reading and inference. They
found two silent differences: a level with a trailing period became unseen, and spreadsheet day
numbers were inferred as a quantity. Trying further inputs found two more: `26-01-05` was read as
26 January 2005, and a `timestamp_format` without a time gave every row hour 0. The first two now
read correctly and the others are errors.

Two rules for identifiers were wrong at first. "All values distinct" also describes amounts in
cents. "Distinct, with a range below 1.5 times the row count" holds for an ordinary integer column
when 800 rows are sampled from 2M, so the range must now also be above 0.9 times the row count.

One case has no right answer. A row of separators only is spreadsheet padding, or a transaction
with every value missing. It is kept only in prediction input that has no label or identifier
column, where dropping it would shift every later score.

## Speed

Encoding is far from the roofline but off the critical path: hashing both the 2M-row file and its cache takes
0.13 s, encoding takes 7-12 s, and encoding happens once per file, not once per turn. A profile of
11.3 s showed 4.9 s for splitting and checking text, 3.8 s for numbers and 2.1 s for encoding.

2.9 s of the time for numbers went to searching integer columns for a decimal separator that they
never show. Casting them to integers first gave, in CPU seconds for `data validate` on 2M rows, run
alternately: 11.5, 10.8, 10.6 before; 9.1, 9.9, 7.3 after.

`schema infer` took 15 s and 500 MiB on 2M rows, 82 s and 469 MiB on 20M rows, and 13 s and
275 MiB on 240 files of 1.44M rows in all.

## Sampling

Sampling is on the critical path: a turn draws 2M rows. The cache stores each class contiguously, so
a sample is a gather by random index. On the 20M-row file (2 GB encoded), with a warm page cache:

| Access | 2M rows | Peak resident memory |
|---|---|---|
| Memory map | 0.14 s | 2,286 MiB |
| One `pread` per row | 2.7-3.3 s | 371-375 MiB |

Mapped pages are reclaimable, but they count as resident and grow with the file. So classes of up to
256 MiB are mapped, which covers the consortium's 2M rows of 26 features, and larger ones use
`pread`, whose 600,000 rows/s is over four times the rate of a 15 s turn. Both give the same
samples. A cold page cache was not measured.

The cache is keyed by content, not by size and modification time, which a restore or a quick edit
can preserve. With the cache's own checksum that costs 0.13 s per start at 2M rows and 1.4 s at
20M, and makes fsync unnecessary.

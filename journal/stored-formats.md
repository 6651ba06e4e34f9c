# One stored format for each column

**Problem.** Every read guessed a column's format again, from its values and from tests of plausibility. `479.700` scored 0.003
alone and 0.940 beside `1.250.000`, which online scoring cannot tolerate. Each misread had its own patch, and two known issues
listed about twenty that remained.

**Design.** A strict converter reads each value alone, in one format. Detection filters a fixed list of formats through it. The result
is stored in `InputOptions.stored_format`, so exports, backups and the documented `iterate_batches(path, schema, model.input_options)`
carry it without a new parameter.

## Options

| Question | Tried or considered | Chosen |
|---|---|---|
| When to detect | A pass before the conversion doubles the time of every read | One pass. While the remaining formats agree on a batch, its values are final. The file is read ahead only if they disagree |
| The list of time formats | Whole strftime patterns: separators, seconds, fractions, AM/PM and zones multiply, and real columns mix them (Java omits `:00`) | One regular expression for the spelling, and three date orders. So the key is `date_order`, which is also easier to state |
| A stated pattern | The strptime of polars takes `26` for `%Y` and `215` for `%H%M`, and ignores `%Z`; each needed a patch | The pattern is compiled to one anchored regular expression |
| A later file that the stored format does not read | Refusing it would refuse a file that a spreadsheet saved again with `1/17/2026`. Detecting again would change `479.700` beside `12.50` | Another format is accepted only if it agrees with the stored one on every value that both read. Frames in memory get no such tolerance: a client whose `01/17/2026` is accepted would trust `01/02/2026` |
| A column of `1.234` only | The earlier default, a fraction in a comma-separated file, was the misread above | It follows the other columns, or is refused |
| `17/01/26` | The earlier rule, that days vary more than years, is a test of plausibility and failed for one day's file | Refused until `date_order` is set. This is the most ordinary file that now needs a key |
| Midnight with a zone, if only the weekday is used | A share of the column decided whether it was a date | Always a date. An instant at exactly midnight can get the neighbouring weekday |
| Codes in schema 4 | Refusing `N7` in an integer column would block a bank for good, since a schema comes from one volunteer's file | Text that is no number stays text |
| UTF-8 under a legacy encoding | Refusing every cell that is valid UTF-8 refused `CAFÉ’S` in cp1252 and `茅台` in GBK, with no option to read them | Such a cell is accepted if most other non-ASCII cells are not UTF-8, and it is multi-byte text or capitals whose UTF-8 reading the code page lacks |
| Line breaks in a quoted field | Refusing them without `quoting` would refuse ordinary memos | Accepted, unless each line is a whole row |

## When the format changes

The first version stored whatever the newest file resolved, and ignored the stored format under another separator or header spelling. That gave four misreads:

| Misread | Now |
|---|---|
| Under the header `Amount`, a count of `5.0` turned `479.700` into 479.7: a score of 0.010 against 0.994 | Other columns overrule a stored separator only if one of them has left it too. So a column of integers no longer stores its neighbours' separator |
| In a file that changed to decimal commas, `12,50` was detected again, but `1,125` kept the stored point and was 1125 | Refused |
| One month-first file made every later `01/02/2026` month-first | Neither order is stored, so the next file must show its own. Keeping the first order would misread a lasting change instead |
| One typed Parquet file erased the formats of the text files | The stored format is kept |

`17-Jan-26` still needs a key, although Oracle and spreadsheets write it by default. Removing the year-first reading from the list would read `26-Jan-17`,
which 0.4.0 refused by comparing it with today's date, as a day in 2017.

## Tokenizing

`pyarrow.csv` refuses ragged rows, but accepts `"a"b` and an unclosed last quote, takes a quote after a space for text, and counts
records instead of lines. So one regular expression validates the quoting and splits a block into records first. Extracting all
records made a fully quoted file slower than the earlier reader; testing first whether each line is a whole record made it faster.

Parquet is read by pyarrow alone. polars needed two environment variables, set on import, not to panic on a zone such as `+05:30` or on an
interval, and pyarrow read each file a second time for its checksums. INT96 placeholders are now readable. A file with 128-bit integers,
which pyarrow cannot open, is converted in memory by polars. With one batch for each part, a directory of small parts was slower than
before, because each batch costs some calls for each column. Parts of equal types are now merged into one batch.

Dropping formats on the first 200 rows, before the whole batch is converted, is done once for each column: repeated in every batch, it
cost more than it saved.

## Results

Seconds to read and encode 1M generated rows of 26 features with `benchmarks/load_data.py`, on an idle AMD EPYC. The two commits ran
alternately, three times each: median (range). The gain of each change by itself was not timed on an idle machine.

| File | 0.4.0 | Stored formats | Peak MiB, before and after |
|---|---|---|---|
| CSV, 1 core | 3.83 (3.38-5.57) | 3.15 (2.93-3.18) | 425, 495 |
| CSV with every field quoted, 1 core | 6.01 (5.66-6.41) | 4.06 (3.86-4.32) | 410, 467 |
| CSV with decimal commas and day-first dates, 1 core | 4.95 (4.77-5.08) | 4.14 (4.12-4.51) | 431, 483 |
| Parquet, 1 core | 1.66 (1.52-2.14) | 1.45 (1.39-1.73) | 658, 659 |
| 200 Parquet parts, 1 core | 4.57 (4.43-4.85) | 2.32 (2.26-2.78) | 387, 495 |
| CSV, 8 cores | 4.09 (4.00-4.27) | 3.60 (3.39-3.86) | 479, 503 |
| Parquet, 8 cores | 1.63 (1.54-1.67) | 1.38 (1.30-1.62) | 729, 795 |

Both readers were given 2,400 random columns of numbers, times and codes, some with a damaged character, under schemas 1 to 3 (seed 7).
They gave equal values for 1,554 and both refused 821. Only 0.4.0 read 9, and only the new reader 16. None had different values.

## What remains

[The threat model](../docs/threat-model.md#files-with-two-meanings) lists the files that have the bytes of another valid file.

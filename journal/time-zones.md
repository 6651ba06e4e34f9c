# Which clock the hour is taken in

## Problem

The reader took the wall-clock time as written. A model that was trained on local times at UTC-8
raised 5 alerts on 200 rows, and 44 on the same instants written with `Z`, without any message. The
documentation said "export local time", but a user often cannot see the difference: Parquet stores
only a flag that a column is in UTC. The zone's name lives in Arrow metadata, which pyarrow writes
by default, and which the files that we wrote with DuckDB and fastparquet lacked.

## Options

| Option | Result |
|---|---|
| Warn about UTC | The 44 alerts are still written |
| Take every hour in UTC | Needs a zone for every unmarked file, and night at one bank is afternoon at another |
| Refuse UTC without `time_zone`, everywhere | Right, but `simulate` then refuses a set of files that all hold Unix times, which is consistent |
| In that case set `time_zone = "UTC"` for the user | The export would take local times for UTC, and `--time-zone America/Chicago` would give it local hours: the same fault in reverse |
| **Refuse UTC without `time_zone`; if all simulated banks have it, record the column in `utc_columns`** | Chosen. The export knows its clock, converts whatever states a zone, and refuses the rest |

With `--time-zone Etc/GMT+8`, the CSV and Parquet files above give scores that are identical to the
local file's. An offset other than zero still counts as local time when no zone is set, as before.

The first version refused Unix time under every schema. A test of stored exports showed that this
broke models that had been trained on it, as documented. A version 1 schema therefore still reads
Unix time as UTC, with a warning. `Z` is refused there too, since the old documentation asked for
local time.

## Parquet zones

polars panics while reading the schema of a file with the zone `+05:30`, even if the column is not
selected. Passing `schema=` or `cast_options=` to the scan does not avoid it. The environment
variable that its message names does, but every zone operation on the column then fails, so the
table adds the offset to the physical integers. Spark's INT96 columns are instants with no flag at
all; its own schema in the file's metadata identifies them. That path is tested on a file with
Spark's metadata key, not on Spark's output.

## Digits that look like Unix time

`2602141557` is 14 February 2026 at 15:57, and a valid Unix time in 2052.

| Option | Why not, or why |
|---|---|
| Refuse Unix times in the future | Depends on the clock, and misses `1402261557`, which is in 2014 |
| Always require `timestamp_format = "%s"` | Refuses every real Unix column |
| **Refuse if 80% of the column matches one calendar layout** | Chosen |

Real Unix times that are refused, of 2,000 random samples each from 2020 to 2029:

| Sample | Refused |
|---|---|
| 1 row, seconds | 1.8% |
| 100 rows within a minute | 0.5% |
| 100 rows within an hour; 10 or 100 rows within 30 days; 1 row, milliseconds | 0 |

Those few are really ambiguous, and the stated format removes them.

Seconds from another epoch match no calendar layout. SAS counts from 1960, so its 2026 reads as 2036, one
weekday off; Apple's reads as 1995. Only the year gives them away, so the clock rule is used as well, for
a column that has no time from 2000 to next year, or half of its times after next year. Without the
second condition, one old row hid a SAS history. Refusing any future time would refuse placeholders.
SAS times that are mostly over eight years old still pass: nothing in the numbers distinguishes them.

These rules first judged only the first batch, so 400,000 rows from 1995 to 2000 were refused in
ascending order and accepted in descending order. Now a batch that meets a rule makes the reader count
the whole column, once. Counting until the end of the pass, as for lost times, was not chosen: the
error for a missing `time_zone` would come first and hide the cause.

## Lost times of day

The check for dates without a time looked at the first batch only, so one timed row disabled it, and
`00:00:00` passed as a time. Judging each batch is wrong too: a sorted file or a Parquet partition
can lie within midnight. The detector now counts over the whole pass and raises at its end, which is
safe because the cache and the scores are both written atomically. Only a column that is entirely
at midnight is refused. Batch postings make a large share at midnight legitimate, so a partial spike
is left to the comparison with the training rows.

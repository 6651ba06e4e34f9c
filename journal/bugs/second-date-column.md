# No option read a daily file with a timestamp and a date

**Found by** an independent test of scoring. `05/03/2026 08:02` beside `05/03/2026` was refused on the 1st to 12th of a month,
with the advice to set the `timestamp_format` that was already set.

**Cause.** A file has one `timestamp_format`, and a column that did not match it ignored its order. Two-digit years had the same fault.

**Undone.** An ambiguous column took the stated order if that put most of its dates within 13 days of the column that has the format.
That [gave wrong scores](second-date-swapped.md), which is worse than the refusal.

**Rejected.** Always taking the stated order would silently misread a month-first column beside a day-first one.

**Open.** The file is refused, and only a format for each column could read it. The error advises an ISO export of the column, which works.

**Test.** `test_ambiguous_second_date_column_is_read_with_an_option` is expected to fail.

# A second date column was read with day and month swapped

**Found by** an independent test of the fix for [a second date column](second-date-column.md). Beside a day-first timestamp of 4 April, the month-first
due date `05/04/2026` was read as 5 April. 1,000 of 1,000 scores changed and all 212 alerts were lost, without a warning.

**Cause.** The fix assumed that the reading nearer to the timestamp is the true one.

**Fix.** It is undone, and the file is refused again. If `timestamp_format` is set, the error says that it does not match the column, and advises an ISO export.

**Rejected.** Any shorter distance: for a date 30 days later, the wrong reading can be the next day.

**Test.** `tests/unit/test_second_date_column.py`.

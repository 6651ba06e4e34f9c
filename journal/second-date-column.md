# No option read a daily file with a timestamp and a date

**Found by** an independent test of scoring. `05/03/2026 08:02` beside `05/03/2026` was refused on the 1st to 12th of a month,
with the advice to set the `timestamp_format` that was already set.

**Cause.** A file has one `timestamp_format`, and a column that did not match it ignored its order. Two-digit years had the same fault.

**Fix.** An ambiguous column takes the stated order if that puts most of its dates, in the first batch that is ambiguous, within 13 days of a column
that matches the format. The other order is then further away. Otherwise the error advises ISO dates.

**Rejected.** Always taking the stated order would silently misread a month-first column beside a day-first one.

**Open.** A date that is further from the timestamp, and that no value of its column decides, still has no option.

**Test.** `tests/unit/test_second_date_column.py`.

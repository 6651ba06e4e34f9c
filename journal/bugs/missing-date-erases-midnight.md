# A placeholder date erased real midnights

**Found by** an independent test of [the fix](missing-time-in-parquet.md) that matches missing times by value. With
`--missing-value 1970-01-01`, every `00:00` in a column of times without a date became missing: 162 of 4,000 scores changed.

**Cause.** A time alone is parsed onto 1970-01-01, or onto 0001-01-01 with a stated format, and that date was compared too.

**Fix.** A value without a date matches only a missing time without one. A first fix also let every missing time in
the stated format match; a second test showed that this erased midnights beside a date column (86 of 143,135 scores).

**Test.** `test_time_without_a_date_matches_only_a_missing_time_without_one` in `tests/unit/test_time_ambiguities.py`,
and the test after it.

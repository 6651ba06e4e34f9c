# A date moved to the day before

Found by an independent test of input files (`data-date-column-loses-a-day`). With `unmarked_time_zone`, every weekday
of a date column was one day early.

**Cause.** A date was converted between zones as its midnight.

**Fix.** A value without a time is not converted. The suggested test for a written time is not enough, because pandas
and Parquet store dates as midnights. So in a column of which only the weekday is used, midnight counts as a date too. A
real instant at exactly midnight in such a column keeps its written day.

**Test.** `test_date_keeps_its_weekday_in_any_zone` and `test_date_among_timestamps_keeps_its_weekday` in
`tests/unit/test_time_spellings.py`.

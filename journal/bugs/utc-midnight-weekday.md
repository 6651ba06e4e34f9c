# Midnight in UTC got the wrong weekday

Found by an independent test of the fixes to file reading. 83 of 1,500 scores were wrong.

**Cause.** Every midnight in a weekday column counted as a date.

**Fix.** One that states a zone is converted. Doing so only among other times of day depended on the batch, and
gave 72 wrong scores in hourly Parquet parts.

**Test.** `test_utc_midnight_among_other_instants_is_converted`.

# Midnight in UTC got the wrong weekday

Found by an independent test of the fixes to file reading. 83 of 1,500 scores were wrong.

**Cause.** Every midnight in a weekday column counted as a date.

**Fix.** One that states a zone, among other times of day, is converted.

**Test.** `test_utc_midnight_among_other_instants_is_converted`.

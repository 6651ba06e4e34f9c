# The minute after midnight was refused

Found by an independent test of input files (`data-first-minute-refused`).

**Cause.** The check for lost times ignored seconds, to recognise Unix seconds that were stored as nanoseconds.

**Fix.** Midnight is exact. Those Unix seconds are recognised by their date, 1970-01-01.

**Test.** `test_first_minute_of_a_day_is_valid` in `tests/unit/test_time_spellings.py`.

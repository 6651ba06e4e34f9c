# `01152026143000` was read as Unix milliseconds

**Found by** an independent test of scoring. In a January file, 2,584 of 3,000 scores changed, without a warning.

**Cause.** The check for calendar digits knew only layouts as long as a Unix time. One with a leading zero is a digit longer.

**Fix.** The check has the day-first and month-first layouts of 14, 17 and 20 digits, and restores a lost zero at any length.

**Cost.** A few rows of real Unix milliseconds from 2002 to 2011 can match, and then need `"%s"`. Times from 2012 to 2032 match no new layout.

**Not done.** `MMDDYYHHMMSS` with two digits of a fraction has no century to check, so it would refuse far more real Unix times of those years.
`test_short_calendar_digits_with_hundredths_are_read_or_refused` is an expected failure.

**Test.** `test_calendar_digits_with_a_leading_zero_are_not_unix_time` in `tests/unit/test_data_times.py`.

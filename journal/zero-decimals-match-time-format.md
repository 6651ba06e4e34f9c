# A `timestamp_format` of digits matched other columns with zero decimals

**Found by** an independent test of [an earlier fix](six-digit-date-as-day-number.md) (D1, D20).

**How it showed.** With `%H%M%S`, `schema infer` took `3.0000000000` for a time and left out three DECIMAL features. With `%y%j`, the day number
`46113.00` of another column was read as a day in 2046, and 2,350 of 3,000 scores changed.

**Cause.** That fix removed zero decimals for every such format, and a stated format is tried on every column.

**Fix.** They are removed only for `%m%d%y` and `%d%m%y`, and only after 5 or 6 digits.

**Test.** `test_other_formats_do_not_match_a_number_with_zero_decimals` in `tests/unit/test_time_short_dates.py`.

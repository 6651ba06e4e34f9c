# A `timestamp_format` of digits matched other columns with zero decimals

**Found by** an independent test of [an earlier fix](six-digit-date-as-day-number.md) (D1, D20).

**How it showed.** With `%H%M%S`, `schema infer` took `3.0000000000` for a time and left out three DECIMAL features. With `%y%j`, the day number
`46113.00` of another column was read as a day in 2046, and 2,350 of 3,000 scores changed.

**Cause.** That fix removed zero decimals for every such format, and a stated format is tried on every column.

**Failed.** Removing them only for `%m%d%y` and `%d%m%y`, and only after 5 or 6 digits. A further independent test showed that the day number
`42015.00` of a second column then changed 1,985 of 3,000 scores, and that a DECIMAL code such as 10101 became a date. 0.3.0 read both correctly.

**Fix.** The change is undone.

**Open.** As in 0.3.0, a stated format does not match `41926.00`, which is read as a day number unless the check for short dates refuses the column.
A real fix needs a format that names its column.

**Tests.** `test_format_of_digits_does_not_match_a_number_with_zero_decimals` in `tests/unit/test_time_short_dates.py`, and the expected failure
`test_short_date_with_zero_decimals_follows_its_format` in `tests/known_issues/test_ambiguous_text.py`.

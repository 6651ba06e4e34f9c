# A stated format hid lost afternoons

Found by an independent test of input files (`data-stated-format-hides-lost-pm`). 205 of 900 rows scored above 0.5,
against 52.

**Cause.** Any `timestamp_format` counted as confirming a 24-hour clock, although most are set for the order of day and
month. One placeholder at midnight also hid the loss.

**Fix.** The confirmation has its own option, `clock`, and midnights do not count as hours.

**Test.** `test_stated_format_does_not_confirm_a_24_hour_clock` and
`test_placeholder_at_midnight_does_not_hide_lost_afternoons` in `tests/unit/test_time_spellings.py`.

# `%H%M` read 215 as 21:05

**Found by** an independent test of input files (D1), as a lead.

**Cause.** polars accepts one digit for the last field. Only formats without separators were padded first.

**Fix.** A value must contain the padded digits of the time that was read from it, or it does not match the format.

**Test.** `test_adjacent_hour_and_minute_need_their_leading_zeros` in `tests/unit/test_time_ambiguities.py`.

An independent test found that the first check missed `%-H` and `%k`, and accepted the digits inside the date. They must now start a run of digits.

**Open.** `%-d%m%y` misreads `11125` in the same way; no fix was tried (`test_unpadded_day_before_the_month_is_right_or_refused`).

# `041526` was read as a spreadsheet day number

**Found by** an independent test of scoring. In a second quarter written as MMDDYY, 2,389 of 3,000 scores changed and 69 of 103 alerts were lost, without a warning.

**Cause.** Only Unix times were checked for calendar digits. That check also lacked `1YYDDDHHMM`, and `1YYMMDDHHMMSS` with a fraction.

**Fix.** Day numbers are refused if 80% of the column are MMDDYY or DDMMYY with a leading zero, or if it has several values, all such dates of one year.
The new Unix-time layouts take only the years 2000 to 2039, so no real Unix time after 2014 matches them.

**Cost.** Of 1,500 generated files of real Unix times from 2000 to 2026, 4 are newly refused. Each has one row, from 2006 to 2012. None of 1,000 files of real day numbers is.

**Rejected.** Refusing the digits without a leading zero in any year would refuse nearly all real day numbers from 2009 to 2018.

A share of 80% in one year would refuse a real file from those years whose rows are mostly of one day, and no option would read it.

**Second fix.** Another independent test showed that `41926.0000000000` did not match a stated `%m%d%y`, and `41526,00` escaped the check. In a file
of one day, 995 of 1,000 scores changed. The check now ignores zero decimals. Matching them with the format [was undone](zero-decimals-match-time-format.md).

**Open.** Without a format, `41526` is read as a day number if it is the column's only value, or if a row has another year
(`test_short_date_without_its_leading_zero_is_read_or_refused`). The second independent test also saw 12 of 40 files of real day numbers with a leading zero refused.

**Test.** `tests/unit/test_time_short_dates.py`, and `test_digits_after_a_century_digit_are_not_unix_time` in `tests/unit/test_data_times.py`.

# Business hours without AM or PM were read as night

Found by an independent test of input files (`data-business-hours-lose-pm`). In a file of 08:00 to 17:59, the afternoon was
scored at 01:00 to 05:59.

**Cause.** The check required all twelve hours, and 100 rows. A placeholder at 23:59:59 disabled it too.

**Fix.** Hours from 1 to 12 are also refused if they have a gap that is at least as long as the one across 12, with 10 rows on
each side. All twelve hours need 20 rows. 23:59:59 does not count, like midnight. `15:30 AM`, which was read as 03:30, is invalid.

| Option | Why not |
|---|---|
| Refuse any hours within 1 to 12 | Refuses every hourly file of a morning, and every column of nightly batch times |
| Require both 12 and 1 | Misses a branch that closes at noon |
| Any gap | Refuses a real morning with a few rows at night |

**Cost.** Two real batches at 02:00 and 11:00 need `clock`.

An independent test found 9 of 300 real Sparkov mornings refused, 7 of them for one empty hour. That stays: hours 1 to 4 and
6 to 12 are also a day from 06:00 to 16:59, and the error names `clock`.

**Open.** An afternoon alone still passes, and so do under 20 rows. It is the same input as a real night:
`test_afternoon_without_am_or_pm_is_right_or_refused`.

**Test.** `test_part_of_a_day_without_am_or_pm_is_refused` and `test_real_morning_needs_no_stated_clock` in
`tests/unit/test_time_ambiguities.py`.

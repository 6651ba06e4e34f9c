# A stated `timestamp_format` bypassed checks

**Found by** an independent test of file reading. With `%s`, times that a spreadsheet had rounded to `1.76813E+12` were scored,
and 223 of 5,000 scores changed by over 0.1. The file is now refused.

**Cause.** Only the automatic reading called `reject_rounded_numbers`. Probing about 30 formats found more of the kind:

| Input | Was | Is |
|---|---|---|
| Rounded times written in full, or beside exact ones | Read, also without a format | An error from half of the column and 8 distinct values |
| `17-01-26` under `%F`, `%+` or `%-Y` | The year 17 | No match, as under `%Y` |
| `01:30 PM` under `%H:%M %Z` | 01:30 | 13:30 |
| A month-first file under a day-first format, whose first batch has no match | Each batch in another order | An error |
| `%_H` | Refused as having no time | Read |

**Kept.** `%s` still skips the checks for calendar digits and other epochs, since it is the documented answer to both.

**Cost.** As without a format, a file whose only time is exactly `1.76764e9` is refused: 1 second in 10,000, if the writer uses exponents.

**Tests.** `tests/unit/test_time_stated_unix_format.py` and `test_time_stated_calendar_format.py`.

# The day of the month was read as a UTC offset

Found by an independent test of input files (`data-day-read-as-utc-offset`). With `(UTC)`, `GMT+1` or `Europe/Zurich` in
`timestamp_format`, 58 to 84% of the scores were wrong.

**Cause.** The offset was searched for in the whole value, where `-15 ` of a date matches.

**Fix.** The offset is taken from the position of `%z` or `%Z`. A zone that the format spells out is interpreted once,
from the format.

**Test.** `test_stated_format_agrees_with_the_standard_library` in `tests/unit/test_time_spellings.py`: 14 zone
spellings with 7 date formats each. 7 spellings fail without the fix.

The property test showed two things that stay. polars cannot match `(%Z)`, so that format is an error. A named zone
cannot tell the two occurrences of a repeated hour apart, so the first is taken.

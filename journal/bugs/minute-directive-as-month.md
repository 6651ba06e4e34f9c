# A mistyped timestamp_format gave other times

Found by an independent test of input files (`data-minute-directive-as-month`). With `%d/%M/%Y %H:%M`, every date was in January.

**Cause.** The fast parser of polars fills in 1 for an absent month or day, and keeps the last value of a repeated field. So
`%H:%m` took the minute for the month, `%H:%S` lost the minute, and `+%H:%M` replaced the time with the offset. A literal `PM` was
ignored. Unix time was marked as UTC only if the format was exactly `%s`, so `%s%.f` was read as local time.

**Fix.** `%M` must be next to the hour and `%S` next to `%M`, a repeated field must have one value, and AM or PM needs `%p`. A format
without the year, month or day gives no date, so no weekday is inferred or read. Any format with `%s` is in UTC. Refusing every
repeated field is simpler, but leaves no format for `2026/03/2026-03-17`.

**Test.** `test_format_that_misreads_a_field_is_refused` and `test_unix_time_within_a_format_is_in_utc` in
`tests/unit/test_time_ambiguities.py`.

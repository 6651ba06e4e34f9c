# A column's name overrode its values

Found by an independent test of schema inference (`data-column-name-overrides-values`). A `dwell_time` near 42,000 became a weekday,
and the real times in `fecha_revision` and `auth_response_time` were left out.

**Cause.** [serial-dates-as-numbers](serial-dates-as-numbers.md) and [durations-and-versions](durations-and-versions.md) let one word
of the name decide.

**Fix.** Under a name that ends in `time`, day numbers need times of day, and deciles within 5 years. Under the name of a version,
timestamps and over 40 distinct dates are times, unless they look like `10.8.29`. A `response_time` is a time of day if a quarter of
its hours are from 12 to 23.

**Limit.** A fractional quantity with a narrow range near 42,000 is still the same input as day numbers: pass `--numeric`.

**Test.** `test_values_decide_under_an_ambiguous_name` in `tests/unit/test_data_second_readings.py`.

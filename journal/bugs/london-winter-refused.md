# Parquet times in Europe/London were refused in winter

Found by an independent test of input files (`data-parquet-zone-refused-in-winter`).

**Cause.** An offset of 0 was taken for UTC.

**Fix.** The name of the zone decides.

**Test.** `test_parquet_zone_with_a_zero_offset_is_local` in `tests/unit/test_time_spellings.py`.

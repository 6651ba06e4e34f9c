# Corrupt Parquet pages were scored

Found by an independent test of input files: one corrupt page changed 59 scores.

**Cause.** polars ignores page checksums.

**Fix.** pyarrow reads the used columns once, with verification. A file without checksums, which is pyarrow's default,
cannot be told from a valid one.

**Test.** `test_parquet_page_that_fails_its_checksum_is_refused` in `tests/unit/test_data_whole_rows.py`.

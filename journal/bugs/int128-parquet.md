# An unused Int128 column made a file unreadable

Found by an independent test of the fixes to file reading. 0.3.0 read it.

**Cause.** pyarrow, which verifies checksums, lacks the type.

**Fix.** Such a file is not verified.

**Test.** `test_unused_parquet_column_of_a_type_that_pyarrow_lacks`.

# An unused INTERVAL column made a Parquet file unreadable

**Found by** an independent test of input files (D3), and reproduced with a file from DuckDB.

**Cause.** polars panics while it reads the schema, unless `POLARS_IMPORT_INTERVAL_AS_STRUCT` is set.

**Fix.** The reader sets it. Setting the variable alone had no effect, because polars caches it at import. polars still cannot
decode the values, so the column counts as nested without being read: inference leaves it out, and as a feature it is an error that names it.

**Test.** `test_parquet_interval_column_is_an_error_only_if_it_is_a_feature` in `tests/unit/test_data_uncommon_files.py`.

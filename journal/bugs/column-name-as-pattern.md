# A column named ^x$ raised IndexError

Found by an independent reading of the code.

**Cause.** Most methods of a polars Series select it by name, and a name of the form `^...$` is a regex. `*` works
there, but `DataFrame.cast` took it for all columns when Parquet parts differed in a time type.

**Fix.** Such a name gets a trailing space in a schema, inferred or loaded. Headers are matched without padding, so it
still finds its column. The cast takes the Series instead of its name.

**Tests.** `test_column_name_is_no_pattern` and the test after it, in `tests/unit/test_data_uncommon_files.py`.

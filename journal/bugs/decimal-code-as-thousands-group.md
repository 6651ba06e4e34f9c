# The DECIMAL(10,3) code 1 matched the level `1000`

**Found by** a lead from an independent test of input files. With the levels 1, 2 and 1000 inferred from a Parquet file, its codes 1 and 1000 had one index.

**Cause.** A decimal is encoded from its text, and `1.000` is looked up as a thousands group first.

**Fix.** With a version 3 schema, a Parquet decimal takes the level of its integer if that is listed. No other row changes.

**Cost.** A stored model with both levels now scores such rows as code 1, although it may have been trained with them as 1000.

**Rejected.** Always removing `.000` would make the code unseen in a stored schema that was inferred from `1.000` beside `1.500`, and so lists only `1000` and `1500`.

**Open.** Text, an unlisted code 1, and schema versions 1 and 2 still match `1000`. Export codes as integers.

**Test.** `test_code_with_three_decimals_is_not_a_thousands_group` in `tests/unit/test_category_punctuation.py`, with two cases that are expected to fail.

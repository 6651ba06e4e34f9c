# The missing value 999 did not match the category 999.000

**Found by** an independent test of input files (D1, D4).

**How it showed.** In a code column of type `DECIMAL(6,3)`, the placeholder was encoded as a level instead of as missing.

**Cause.** The encoder reads an unlisted `999.000` as 999, but the comparison with `missing_values` read it as 999000.

**Fix.** A Parquet decimal is compared without `.000`. **Text stays open:** list `999.000` in `missing_values`.

The first fix tried the decimal reading for text too, unless the schema listed the other one. An independent test showed that
the missing value 99 then erased the code `99,000` of a hashed column, which changed 45 of 5,000 scores of a stored export.

**Test.** `test_missing_value_matches_a_code_with_three_decimals` in `tests/unit/test_category_punctuation.py`.

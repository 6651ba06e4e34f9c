# The missing value 999 did not match the category 999.000

**Found by** an independent test of input files (D1, D4).

**How it showed.** In a code column of type `DECIMAL(6,3)`, the placeholder was encoded as a level instead of as missing.

**Cause.** The encoder reads an unlisted `999.000` as 999, but the comparison with `missing_values` read it as 999000.

**Fix.** That comparison also tries the decimal reading, unless the schema lists the other one as a level.

**Test.** `test_missing_value_matches_a_code_with_three_decimals` in `tests/unit/test_category_punctuation.py`.

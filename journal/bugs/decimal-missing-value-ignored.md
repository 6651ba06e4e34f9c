# The missing value `999.000` no longer matched the Parquet decimal `999.000`

**Found by** an independent test of the fixes to file reading (D1, D8). An export of 0.3.0 with that option changed 117 of 3,000 scores.

**Cause.** The fix that made `999` match removed `.000` from the cell but not from the option, which was read as 999000.

**Fix.** For a decimal with a scale of 3, the option also matches without `.000`.

**Test.** `test_missing_value_with_three_decimals_matches_a_decimal_code` in `tests/unit/test_category_punctuation.py`.

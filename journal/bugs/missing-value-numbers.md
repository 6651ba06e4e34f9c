# A missing value matched other numbers

Found by an independent test of input files (`data-missing-value-matches-wrong-numbers`). 9999 erased 9.999, and
999999999 missed a float32.

**Cause.** Numbers were compared as category codes, in which a dot groups digits, and after a cast to float64.

**Fix.** Numbers are compared after parsing, in the type of the column.

**Test.** `test_missing_value_matches_only_its_own_number` in `tests/unit/test_data_whole_rows.py`.

# Data rows above the header were dropped

A lead from an independent reading of the code, which reproduced: 9 of 600 rows vanished.

**Cause.** Every line above the header counted as a title.

**Fix.** A line that has numbers in the same fields as a data row is an error.

**Test.** `test_rows_above_the_header_are_not_taken_for_titles` in `tests/unit/test_data_whole_rows.py`.

# The missing value -1.000 missed -1 beside decimal commas

Found by an independent test of the fixes to file reading. 0.3.0 read it as -1, so this was a regression.

**Cause.** The stated value was read with the column's separator, as -1000.

**Fix.** If the mark groups digits in a column that has the decimal reading, reading stops and names both
unambiguous spellings. Matching both readings would erase real values. Always taking the dot as a decimal point would
miss `9.999,00`, which 0.3.0 matched with `9.999`.

**Test.** `test_missing_value_whose_mark_groups_digits_in_the_column_is_not_guessed` in `tests/unit/test_data_uncommon_files.py`.

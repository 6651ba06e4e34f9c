# The missing value 9.999 missed 9999 in a column of integers

Found by an independent test of input files (`data-grouped-missing-value-in-integer-column`). In a file with decimal commas, 9999 was
read as an age. One cell written as `30,0` made it missing.

**Cause.** A column that showed no separator so far read the stated value with a decimal point
([ambiguous-missing-value](ambiguous-missing-value.md)).

**Fix.** If such a column holds the integer, the whole file decides, as for an ambiguous cell. If it cannot, and is not
comma-separated, reading stops and names `decimal_separator`.

**Test.** `test_missing_value_in_an_integer_column_follows_the_file` in `tests/unit/test_data_second_readings.py`.

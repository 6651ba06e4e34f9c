# A mistyped --label put a customer into the schema

Found by an independent test of input files (`data-label-value-leaks-row`).

**Cause.** The header is the row that holds the given name, so `--label fraud` chose the first fraud row. The guard knew
only 0, 1, true and false.

**Fix.** The guard asks the label parser for its spellings, and refuses such a header if it holds a number or a time. A
header below a row that is shaped like data is refused too.

**Test.** `test_label_value_as_label_name_puts_no_row_in_a_schema` in `tests/unit/test_data_whole_rows.py`.

# One text cell made a count categorical

Found by an independent test of input files (`data-text-makes-count-categorical`).

**Cause.** A column of at most 40 values was numeric only without any text.

**Fix.** It is also numeric, so that the cell is an error, with text in one cell or up to 1% of the rows, or up to 20%
if it is named like a quantity. Names of codes are exempt, since codes mix digits and letters.

**Test.** `test_text_cell_does_not_make_a_count_a_category` in `tests/unit/test_data_whole_rows.py`.

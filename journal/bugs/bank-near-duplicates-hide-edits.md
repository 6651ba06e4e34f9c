# Near-duplicate rows hid edited ones

Found by an independent test of the fixes to the bank's stored files. Beside 300 split payments, all 300 rows with a
corrected amount trained a second expert.

**Cause.** Each pair of old rows that collides in a projection counts against that projection.

**Fix.** New rows are also compared with only the old rows that left the file. That comparison cannot replace the first,
which finds an edited copy beside its original. A few edits among new rows that are themselves near-duplicates are still
missed ([unrecognised-spent-rows.md](unrecognised-spent-rows.md)).

**Test.** `test_rows_that_differ_in_one_column_do_not_hide_edited_ones`.

**Cost.** A second comparison, if some but not all rows of an entry left the file.

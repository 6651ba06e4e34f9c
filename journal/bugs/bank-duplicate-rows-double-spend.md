# Duplicate rows hid edited ones

Found by an independent test of the privacy budget (`bank-duplicate-rows-double-spend`). With 200 duplicate rows, or three
copies of each fraud row, 150 edited fraud rows trained a second expert.

**Cause.** The sign test counts keys that occur exactly twice. Each duplicate counted against the edit in every
projection, and a repeated row never formed a pair.

**Fix.** Both sides enter the test with one copy of each row. Copies are found by the exact hash, not by the quantized
codes: exact matches between the sides are already left out, so only that rule removes both kinds of pair alike.

**Test.** `test_duplicate_rows_do_not_hide_edited_ones`.

**Cost.** Two more sorts for each entry of the record.

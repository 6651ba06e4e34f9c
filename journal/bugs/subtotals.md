# Subtotals are scored as transactions (K18)

Found by a review of input files.

**Cause.** Only known words, and sums in the first or last row, are recognised.

**Not fixed.** [input-options.md](../input-options.md#total-rows) has the attempt: wider rules refused 22 of 24 such files,
but also four legitimate rows, each of which locks a bank out. A payment that settles the purchases above it has the
same cells as their subtotal. No further rule was tried. Other rows keep their scores, and training refuses a row
without a label.

**Test.** The expected failure `test_subtotal_without_a_caption_is_refused` in `tests/known_issues/test_input_files.py`.

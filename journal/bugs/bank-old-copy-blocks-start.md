# A stricter reader kept an upgraded bank from starting

Found by an independent test of the fixes to the bank's stored files. The fixes for stray quotes and lost afternoons
caused it. Neither a corrected file nor the advised option helped.

**Cause.** A replacement is compared with the accepted copy, which was read with its old options and refused.

**Fix.** A copy that is no longer valid skips the comparison of added rows; the stored counts and profile are still
compared. Its error does not replace that of the present file.

**Test.** `test_copy_that_only_an_earlier_reader_accepted_does_not_block_its_replacement`.

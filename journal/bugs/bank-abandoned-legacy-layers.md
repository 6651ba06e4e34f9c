# A restore brought back abandoned end layers of 0.3.0

Found by an independent test of the fixes to the bank's stored files. The export changed to the tensors of an abandoned
turn.

**Cause.** Restore added a second file for one attempt id, and a turn before ledger version 4 has no checksum to choose
by.

**Fix.** Restore compares versions as the ledger names them.

**Test.** `test_restore_adds_no_second_file_for_a_turn_without_a_checksum_in_the_ledger`.

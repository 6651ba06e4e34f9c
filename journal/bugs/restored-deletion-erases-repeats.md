# A restored deletion erased rows that were imported after its withdrawal

**Found by** the row store's stateful test (seeds 8384 and 9953).

**How it showed.** Rows were deleted, and the deletion was withdrawn. After a lost disk, the bank restored a backup from before the deletion, and imported a new file with those rows.
Restoring the newer backup then erased them.

**Cause.** The new file only repeated the rows. It was decided again while their source still existed, and the source was erased afterwards.

**Fix.** When a batch is decided again, the events that an earlier withdrawn deletion covers do not count, so the batch stores those rows itself.

**Test.** `test_restored_withdrawn_deletion_keeps_the_rows_that_a_later_file_repeats`.

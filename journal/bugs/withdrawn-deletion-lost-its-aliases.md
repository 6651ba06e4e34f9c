# A restore brought back the rows of a withdrawn deletion

**Found by** an independent test that ran random imports, deletions, withdrawals and restores under schema version 4, once with one spelling of the ids and once with three. 2 of 29 sequences differed.

**How it showed.** After a lost disk, a bank deleted 10 ids in another spelling than its backup's, withdrew that deletion, and restored. The 10 rows returned. With one spelling, or with the restore first, they stay erased until they are imported again.

**Cause.** The withdrawal kept the deletion's keys as erased keys, but dropped its [aliases](id-spelling-undid-removals.md), since an erased key also resolves ids.

**Fix.** The erased keys have a column `is_alias`. Such a key erases, and resolves no id. No release has written that file.

**Test.** `test_restore_brings_back_no_row_of_a_withdrawn_deletion_in_another_spelling` in `tests/unit/bank/test_id_spellings.py`.

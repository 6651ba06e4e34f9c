# A backup was replaced by its own prefix

**Found by** an independent test of backup and restore. A replica and its backup started together, and the replica found one
flipped bit in `ledger.sqlite`. The backup shrank from 13,103 entries to 12,603, lost a flag, and exited with 0.

**Cause.** The fix for the backup's memory reads the ledger in pages, each by the file's name. The check that the ledger extends
the earlier backup ran once, before them, and the repair replaced the file by its intact prefix in between. 0.3.0 read it once.

**Fix.** The copy must pass the entry that was the head at that check, or it is discarded. The hash chain then makes it an
extension of the earlier backup. Comparing inodes was the other option, but it tests the means of replacement, not the result.

**Test.** `test_ledger_that_shrinks_during_a_backup_leaves_the_earlier_backup` in `tests/unit/test_replica_backup.py`.

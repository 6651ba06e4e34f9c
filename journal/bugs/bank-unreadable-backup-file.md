# One unreadable file blocked a whole restore

Found by an independent test of the fixes to the bank's stored files. The inode of an old profile was damaged.

**Cause.** Only a missing file counted as damaged.

**Fix.** Any error in reading does.

**Test.** `test_unreadable_file_in_a_backup_does_not_block_the_others`.

# A backup without rows in force lost labels, deletions and withdrawals

**Found by** an independent test of the row store, on the unchanged commands. After the restore, 100 deleted rows could be imported again, and none of 80
chargebacks was left.

**Cause.** Backup and restore asked whether a batch of rows with ids was in force.

**Fix.** Every batch with ids is copied and merged. The model of the manual found that `delete-rows` was refused in the same state, and it no longer is.
See [row-history.md](../row-history.md).

**Tests.** `test_backup_without_rows_keeps_labels_deletions_and_withdrawals`.

**Cost.** None.

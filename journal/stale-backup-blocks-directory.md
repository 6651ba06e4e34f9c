# A stale backup can block later backups into its directory

**Found by** reading the code in an independent test of backup and restore (O5). It is open.

**How it shows.** A replica that missed a forced recovery adds its abandoned entries to an earlier backup. Backups of the current ledger
into that directory are then refused with `Choose another directory`. That remedy works, and nothing is deleted.

**Cause.** A backup only extends its directory's ledger, and without a quorum a replica cannot know that its entries were abandoned.

**Options, neither implemented.** A stale replica could refuse to extend a backup, but during an outage its entries may be the only copy.
A later epoch could overwrite the backup, but that deletes the entries with which an operator undoes a mistaken recovery.
Both risk data to save a new directory.

**Test.** `tests/known_issues/test_stale_backup.py`, a strict expected failure.

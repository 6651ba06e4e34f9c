# A read-only backup with a gap could not be restored while the archives answered

**Found by** an independent test of the archives (`archive-read-only-backup-not-restored`).

**How it showed.** `replica restore` from a read-only mount failed with `Read-only file system`, if the backup lacked a segment that a target had.

**Cause.** The restore wrote each fetched segment into the backup's `ledger.jsonl`.

**Fix.** If that write fails, the restore repairs a temporary copy in the state directory. Starting from the snapshot instead would not
help a complete backup with one damaged byte, which has no snapshot.

**Test.** `test_read_only_backup_is_completed_from_the_archives` in `tests/unit/replica/test_archived_ledger_backup.py`.

**Cost.** In that case the restore needs space for a copy of `ledger.jsonl`, and downloads one segment twice.

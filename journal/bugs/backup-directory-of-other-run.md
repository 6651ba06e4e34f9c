# Another consortium's backup counted as one of the two copies

**Found by** an independent test of the operator's tools (`backup-directory-of-other-consortium`).

**How it showed.** With `backup_directory` set to a backup of another run, `verify-archives` listed it as intact. The replica would add its objects
to it unencrypted, and delete its own.

**Cause.** `BackupTarget.load_identity` checked only that `backup.json` exists.

**Fix.** Each probe compares the manifest's `run_id` with the charter's, before it creates `archive-id`. A foreign or malformed manifest
makes the target fail, with an error that names the cause.

**Test.** `test_backup_of_another_run_is_no_copy` in `tests/unit/archive/test_archive_set.py`.

**Cost.** Each probe reads `backup.json`. While that file is malformed, the directory does not count as a copy.

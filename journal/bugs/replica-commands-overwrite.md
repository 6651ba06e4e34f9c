# Backup, restore and replace touched files that were not theirs

**Found by** reading the three commands for what they write, and a lead of the test of the operator's tools. The tests below
fail on 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| `replica backup` replaced any `ledger.jsonl` in a directory without `backup.json`, such as an export or a simulation's. | Only the manifest was compared. | Such a file must be a prefix of the replica's ledger, as an interrupted first backup is. A state directory is refused. |
| `replica replace` moved a user's `folder/` or `etcd-v3.5/` into an archive that the docs say to delete. | It matched the prefixes `fold` and `etcd`. | It matches the replica's own names. |
| `replica restore` gave a traceback on a full disk. | `sqlite3.Error` was not translated. | It names the file and the remedy. The entries are one transaction, so the command can be repeated. |

**Tests.** In `test_replica_backup.py`: `test_backup_replaces_only_a_prefix_of_its_own_ledger`,
`test_restore_refuses_another_history_and_reads_the_objects_that_replace_archived` and
`test_restore_that_cannot_write_the_ledger_names_the_cause_and_can_be_repeated`, which limits the file size in place of
filling a disk.

**Cost.** None.

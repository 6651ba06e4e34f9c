# A slow backup overwrote a newer one

**Found by** an independent test of the operator's tools (`operator-overlapping-backups`), in 2 of 2 runs.

**Symptom.** Two backups into one directory both exited with 0. The second reported 342 entries, and 215 were restored,
without an acknowledged flag.

**Cause.** The check that the ledger extends the earlier backup came before the long copy, and nothing was locked.

**Fix.** A backup holds `flock` on `backup.lock` from before it reads the ledger. The second one waits, and says so.
Refusing it was considered: a scheduled job would then miss exactly the newest entries. The lock is on a file and not on
the directory, because an exclusive lock over NFS needs a descriptor that is open for writing. NFS itself was not tested.

0.3.0 could leave `ledger.jsonl` shorter than `backup.json` says, which no restore accepted. A restore now takes every line
that verifies, whether there are more or fewer than the manifest counts, and reports a shortfall.

**Tests.** In `test_replica_backup.py`: `test_second_backup_waits_for_the_first_and_ends_with_the_newer_ledger` and
`test_restore_recovers_every_entry_of_a_backup_whose_files_disagree`.

**Cost.** A frozen backup holds up later ones into the same directory until it ends or is killed.

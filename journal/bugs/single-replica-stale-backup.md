# A single replica that lacked entries was backed up without an error

**Found by** an independent test of the operator's tools (`operator-single-replica-stale-backup`).

**Symptom.** After a bit flip in entry 10 of 272, `status` said that entries were missing, but `replica backup` wrote 10 entries and
exited with 0. A retention rule would then delete the good backups.

**Cause.** The [check for staleness](stale-backup.md) skipped rings with one replica, and ignored `ledger.sqlite.incomplete`.

**Fix.** A running single replica must answer a read of the state, as a quorum must. With any number of replicas, a stopped one with
that marker is stale unless a quorum confirms its head. A stopped single replica with an old disk stays undetectable: what the banks
have shown it is only in memory.

**Tests.** `test_backup_procedure.py::test_backup_of_a_single_replica_that_knows_of_later_entries_fails` and
`test_replica_backup.py::test_backup_of_a_stopped_replica_with_an_incomplete_ledger_is_stale`.

**Cost.** A single replica's machine must reach that replica's `address`.

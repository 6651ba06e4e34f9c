# A backup of a replica that was behind reported success

**Found by** reading the code, as a lead of the test of the operator's tools. The first test below fails on 0.3.0.

**Symptom.** A scheduled backup on a replica that was stopped, cut off or locked out by a key rotation exited with 0 and
held an ever older ledger.

**Cause.** The command read only the local `ledger.sqlite`.

**Fix.** With several replicas it first reads the ring's head, and waits up to 15 s for the local ledger to contain that
hash. If it does not, or if no quorum answers a running replica, the backup is still written, and the command exits with 1
and `may be stale`. A stopped replica of a stopped ring gets only a warning, because that is how one backs up before an
upgrade or after a disaster. My first version loaded the kit unconditionally, and so could not save the disk of a replica
whose kit was lost.

**Tests.** `test_backup_procedure.py::test_backup_of_a_replica_that_is_behind_or_locked_out_fails_and_keeps_its_copy` and
`test_replica_backup.py::test_backup_of_a_replica_that_lost_its_kit_is_written`.

**Cost.** One read of the ring's state for each backup, and 15 s more if there is no quorum.

# No backup succeeded after a lost delta was flagged

**Found by** an independent test of the operator's procedures (`operator-backup-fails-after-lost-delta`), in 2 of 2 runs.

**Symptom.** After the documented flag, all six backups of three replicas exited with 1 before writing the ledger, and each
replica showed `fetching 1 objects` for ever.

**Cause.** The backup stopped at the first unreadable object, whether or not any unflagged checkpoint needed it.

**Fix.** The backup is always written. It asks the peers for what the replica lacks. An absent delta of a flagged checkpoint
is no failure. Another is named, and the exit status is 1 if an operator can still act: a peer that may have it is silent,
or the tip or a served release needs it. Otherwise it is a warning, since a ring that was restored from a backup of 0.3.0
would else fail every scheduled backup for the rest of its run.

The find suggested listing the absent objects in `backup.json`. The ledger already implies that list, so the format stays.
For the replicas' side, see `healthy-before-copy.md`.

**Tests.** In `test_replica_backup.py`: `test_lost_delta_is_named_until_its_checkpoint_is_flagged` and
`test_lost_delta_of_a_release_that_is_no_longer_served_gives_a_warning`. On a live ring,
`test_object_repair_procedures.py::test_flag_of_the_named_checkpoint_removes_only_the_lost_turn`.

**Cost.** Each backup asks the peers again for each lost object.

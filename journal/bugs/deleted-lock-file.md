# `replica restore` and `replica replace` ran beside a replica whose state was deleted

**Found by** reading the code in an independent test of the core, then shown on real processes.

**How it showed.** The state directory of a running single replica was deleted. A second `replica run` was refused by the kit's lock.
`replica restore` exited with 0, and `replica replace` archived the open ledger and every object while the replica stayed ready.

**Cause.** Both commands took only the lock in the state directory, and the running replica held the deleted file.

**Fix.** They also take the kit's lock, if the kit's directory exists. Creating the lock file again once a second was not built: it leaves
a gap just after the deletion, when an operator would restore.

**Cost.** A restore into another state directory needs a copy of the kit while the replica runs.

**No lock file.** The replicas of `simulate` did not lock their kits, so deleting `state/lock` still opened the gap. They lock them now, and the state's lock is on
the directory itself, which no deletion of files removes. `filelock` cannot do that: it locks only regular files, and a second holder acquires a deleted one
(`tests/unit/storage/test_storage_locks.py` shows both). It serves the short jobs, where a lock file also works between the clients of an NFS volume.

**Test.** `test_command_refuses_a_running_replica_whose_state_directory_was_deleted` in `tests/unit/test_replica_backup.py`.

# A single replica that could not append looked healthy

**Found by** an independent test of [the probe write](disk-full-fault-and-sqlite.md). With an I/O error on `ledger.sqlite-wal`,
9 of 10 calls of `status --wait healthy` exited with 0. 0.3.0 reported the error.

**Cause.** The probe cleared every write error as soon as another file could be allocated.

**Fix.** It also commits a page to the database. Clearing only `SQLITE_FULL` would leave a paused replica unavailable after any
other transient error.

**Test.** `test_write_error_stays_while_the_database_fails_beside_free_space` in `tests/faults/test_full_ledger_disk.py`.

## The same for a delta

The test of that fix showed that an error in `objects/` was reported only while an accepted object was missing, and a single replica
accepts none without it. Reporting it while its attempt was open too still [missed experts](unwritable-objects.md).

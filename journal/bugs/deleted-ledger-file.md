# A running replica never noticed that its ledger file was deleted

**Found by** an independent test of the core (L3, L10).

**How it showed.** `ledger.sqlite*` was deleted at each replica in turn, and `status --wait healthy` passed each time. A restart of all lost all 930 entries.

**Cause.** SQLite went on writing to the unlinked files.

**Fix.** Once a second, the replica checks the inodes of the database and its WAL, and after a change copies the entries from its open connection to a new
database. Reopening an empty log would need peers, which a single replica lacks. 
Checking only that the files exist failed an independent test: a backup created an empty WAL, and a restart lost 170 entries.

**Test.** `test_running_replica_rewrites_a_deleted_ledger_file` in `tests/integration/test_recovery_order.py`.

# A running replica never noticed that its ledger file was deleted

**Found by** an independent test of the core (L3, L10).

**How it showed.** `ledger.sqlite*` was deleted at each replica in turn, and `status --wait healthy` passed each time. A restart of all lost all 930 entries.

**Cause.** SQLite went on writing to the unlinked files.

**Fix.** Once a second, the replica checks that the database and its WAL exist, and otherwise copies the entries from its open connection to a new
database. Reopening an empty log would need peers, which a single replica lacks. A file that is replaced by another one is not detected.

**Test.** `test_running_replica_rewrites_a_deleted_ledger_file` in `tests/integration/test_recovery_order.py`.

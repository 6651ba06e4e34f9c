# With SQLite below 3.35, no fold snapshot was stored

**Found by** an independent review of the dependencies' assumptions.

**How it showed.** With the SQLite 3.34 of RHEL 9 and Debian 11, a replica logged `fold_snapshot_not_stored` for every snapshot. It archived no further ledger segment, and each start folded nearly the whole ledger.

**Cause.** `FoldDatabase._write_page` used `DELETE ... RETURNING`, which 3.35 added.

**Fix.** `SELECT` and then `DELETE`, in the same transaction. A page that replaces rows costs one more statement.

**Test.** `test_snapshot_advances_with_a_sqlite_that_lacks_returning` in `tests/unit/replica/test_replica_fold_snapshot.py`. It emulates the old parser.

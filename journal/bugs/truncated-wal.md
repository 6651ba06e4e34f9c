# A running replica did not repair a truncated ledger.sqlite-wal

**Found by** an independent test of the core (L10).

**How it showed.** The file was cut in half in a paused ring. The replica logged `ledger_scrub_failed` every 10 s, and at the next entry
awaited `an operator: disk I/O error` until it was restarted.

**Cause.** SQLite reports a missing WAL frame as `SQLITE_IOERR_SHORT_READ`, and every I/O error counted as a fault of the environment.

**Fix.** That one code counts as corruption, so the replica keeps the intact prefix and copies the rest. Other read errors
[only show in the status](unreadable-ledger-shown-as-ready.md). In the same script both followers then repaired themselves once,
were healthy 30 s later, and the ring went on.

**Test.** `test_wal_that_is_truncated_while_open_is_repaired`, which also checks that every entry before the cut is kept.

# One replica with an abandoned backup stopped the majority

**Found by** an independent test of the operator's tools (L5, L8).

**How it showed.** Two replicas had recovered from a backup of 20 entries. The third then restored one of 174, and the other two closed their ledgers.

**Cause.** A restored ledger is never archived without an operator, so its replica entered the new epoch and reported its length there.
Peers took that as proof of committed entries.

**Fix.** Its status says that the ledger is abandoned, and peers ignore the length. Keeping the replica in its old epoch was the first
design, but peers then ignore its `replica recover`, with which an operator chooses that ledger.

**Cost.** After a restart of that replica, peers can wait until it has seen the fork again.

**Test.** `test_longer_abandoned_backup_does_not_stop_the_majority` in `tests/integration/test_recovery_order.py`.

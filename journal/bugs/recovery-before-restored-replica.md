# A forced recovery began before the restored replica answered

**Found by** an independent test of the operator's procedures (`operator-recover-before-restored-replica`), in 3 of 3
runs.

**Symptom.** After the loss of every disk, the backup was restored on r3, all replicas were started, r3 five seconds
after the others, and `replica recover` ran on r1. The two empty replicas founded an epoch on an empty ledger. The ring
trained from the initial weights with a removed bank active, and r3 archived the restored ledger. Every command exited
with 0.

**Cause.** The recovery began once a majority answered and one call to each other replica had failed. A replica that is
still starting looks exactly like a lost one. The empty ledger is only the worst case: with an old disk on r1, the same
timing abandons everything that r3 has in addition.

| Option | Assessment |
|---|---|
| Refuse only an empty ledger while a replica is absent | Passes the script, and loses the same entries with one old disk. Kept as one part. |
| Print who answers before the confirmation | Does nothing for `--yes`, and the request may be written while the replica is stopped. |
| Wait for every replica that the operator does not name | Built first, and the only rule that no timing defeats, since nothing separates a slow replica from a lost one. Withdrawn: it breaks the promise that a recovery begins with a majority, and every runbook of 0.3.0. |
| Wait for a start, and while the port is open | Chosen. |

**Fix.** A requested recovery probes the port of each absent replica once a second, and goes on after 30 failures in a
row. A replica binds its port before it opens its ledger, so a long repair or a frozen process counts as present. A
connection that is closed at once is a failure too: the first version counted every accepted one, and waited for ever
behind the fault tests' link emulator, as it would behind any TCP proxy. `--without NAME` ends the wait for a hung
process or proxy. An empty ledger is never founded while a replica is
absent, and otherwise only with `--allow-empty`, so `recover` before `restore` is harmless.

**What remains.** A replica whose port opens more than 30 s late is absent, and a recovery on another replica that has
a ledger abandons what only it holds. If it was restored, it [keeps its ledger and waits](restored-ledger-discarded.md).
Otherwise it keeps the abandoned file, and docs/operations.md says how to return to it. The documented restore runs the
command on the restored replica, which cannot be late for its own request.

**Tests.** `test_recovery_order.py`: `test_recovery_waits_for_the_restored_replica_that_starts_last` (empty and old
disk), `test_recovery_continues_without_a_replica_once_its_port_is_closed`, and the two tests of an empty ledger.

**Cost.** A recovery without a replica begins 30 s later, unless `--without` names it.

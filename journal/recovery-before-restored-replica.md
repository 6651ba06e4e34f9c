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
| Refuse only an empty ledger while a replica is absent | Passes the script, and loses the same entries with one old disk. |
| Wait a fixed time for absent replicas | Any timeout is passed by a machine that boots or a restore that is still copying. |
| Print who answers before the confirmation | Does nothing for `--yes`, and the request may be written while the replica is stopped. |
| The operator names the replicas to give up | Chosen. No observation separates a slow replica from a lost one, so only the operator can know. |

**Fix.** The request file lists the replicas of `--without`, and travels in `PeerStatus`. The recovery waits for every
other replica, and the wait reason has the complete command. A named replica that does answer takes part. An empty
ledger is refused unless the request has `--allow-empty`, also with one replica, so `recover` before `restore` is
harmless.

**Tests.** `test_recovery_order.py`: `test_recovery_waits_for_the_restored_replica_that_starts_last` (empty and old
disk) and `test_recovery_that_precedes_the_restore_starts_no_empty_ledger`.

**Cost.** A script that runs `replica recover --yes` while a replica is dead must add `--without NAME`. Until then the
ring waits. An empty request file, as 0.3.0 wrote it, names no replica.

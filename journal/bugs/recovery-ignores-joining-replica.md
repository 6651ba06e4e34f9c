# A forced recovery abandoned what a joining replica held

**Found by** an independent test of the replicated core (`core-recovery-ignores-joining-replica`), and by reading the code around it.

**Symptom.** Two voters lost their disks, and the third lagged. The recovery kept 75 of the 118 entries that a running, admitted replica held.
That replica then rewound its own log.

**Cause.** A recovery knew only the voters. A joining replica reported no length, served no entries, and was never asked for an object.
It also set its log aside whenever the voters had another, even without a recovery, and accepted a `replica recover` that took effect at its promotion.

**Fix.** While a recovery is requested, the voters call each joining replica, wait for it as for a voter, and copy from it if its log is the newest.
It counts in no quorum. Replicas ask it last for an object, and before they call one lost. It gives up its log only for a later epoch, and refuses `replica recover`.

**Tests.** `tests/integration/test_joining_recovery.py`, and in `tests/faults/test_replica_changes.py`
`test_recovery_takes_the_ledger_and_the_objects_from_a_joining_replica`.

**Cost.** A recovery waits 30 s for a joining replica that is down, unless `--without` names it. One that runs 0.5.0 cannot answer, so it must be upgraded,
stopped or named. While a joining replica is down, an object counts as missing and not as lost.

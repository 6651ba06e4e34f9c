# A replica with a short log opened a new etcd cluster, and forked the ledger

**Found by** an independent test of the replicated core (`core-replica-change-forks-ledger`).

**Symptom.** After `member remove`, one replica had an old disk and no witness. One peer crashed and the other's process froze
as the etcd members started. The old replica led with 56 of 128 acknowledged entries, and served a flagged checkpoint.
The same happened after a forced recovery, to a replica that had not taken part in it.

**Cause.** A new cluster is empty until a replica publishes its local log, so a linearizable read proves nothing. The only guard was a
peer's length in memory, which was forgotten after three failed calls.

**Fix.** Before its member starts, a replica stores the length and the last hash of the longest log that admitted it, in
`etcd.required-head`. It stays closed below that entry, and reports the entry in its status, so a replica that joins it stores it too.
Only a forced recovery lifts it. See [the options](../required-head.md).

**Tests.** `tests/integration/test_cluster_founding.py`. `tests/faults/test_replica_changes.py` kills a replica at each step of a founding,
and `bench faults --change-replicas` kills one, freezes one and gives one an old disk there.

**Cost.** One call and one synced file when a lagging replica starts without a running quorum. If the operator then discards the
longer ledger, the ring needs `replica recover`. A replica of 0.5.0 ignores the new field, and keeps the bug until it is upgraded.

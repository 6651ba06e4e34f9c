# A returning replica's set of replicas dropped the newest entries

**Found by** a review of the design of [replica changes](../replica-changes.md), and then by an in-process test with real etcd members.

**Symptom.** A ring was restored with its earlier replicas. A replica returned with the newer set, which removed the leader.
The new cluster opened without the last two acknowledged entries, which the follower had only in its Raft log.

**Cause.** Each replica set `etcd/` aside when the set changed. That is safe after the usual handover, which waits until the local logs hold the old cluster's last entry. A set that spreads through the roster has no handover.

| Option | Assessment |
|---|---|
| Record the set in the old cluster first | Its leader is already locked out, and may be down. |
| Each replica replays its own Raft log | A lagging replica's log may end with an entry that a later Raft leader overwrote. That would fork an ordinary change. |
| Force a recovery | Every bank would assume its privacy budget spent. |
| Replay only the best previous Raft log, if it is longer than every local log | Chosen. |

**Fix.** `PreviousRaftLog` reports the end of that log until the replica has a quorum. A cold start and a forced recovery compare the reports, and wait for the replay. After an ordinary handover no such log is longer, so nothing waits.

**Test.** `tests/integration/test_returning_replica_set.py`, with and without a requested recovery.

**Cost.** One marker file and one field of the status, which 0.5.0 ignores. Each switch reads the old Raft log once more.

**What remains.** A set that removes a majority of the restored replicas may keep no holder of their entries. Those stay on the removed disks.

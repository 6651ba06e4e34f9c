# A partial fault at etcd's Raft leader stopped the ring

**Found by** an independent test with random faults on single ports (`ledger-head-confirmation-stops-majority`), in 1 of 43.
All three ledgers stayed closed for the 190 s observed. 0.3.0 ran on.

**Cause.** The Raft leader reached one follower on the peer port, and nobody on the client port. Pre-vote kept it in
place, so the third member had no quorum, and the other two could not [confirm](etcd-head-damage.md) each other's head.

**Fix.** A replica whose member is the Raft leader transfers that role once no majority of the replicas has had a quorum
for three heartbeat timeouts. Raft elects only a member with every committed entry, so no entry depends on it. The wait
doubles each time, since a transfer restarts a snapshot that may be in progress.

| Option not taken | Why |
|---|---|
| Confirm the head through the replica port | The ring still stops if that port is blocked too, as in the test. |
| Transfer when the own head is unconfirmed | With only inbound calls blocked, the Raft leader confirms its head and nobody else does. |
| Restart the member | It might not be admitted again without the others' quorum. |

**Test.** `test_ring_runs_on_if_only_one_etcd_member_reaches_the_raft_leader`, on real processes. The find passes.

**Cost.** This fault stops the ring for three heartbeat timeouts and a transfer. A ring with a working majority makes no
further call.

# A one-way firewall stopped the ring although a follower could lead

**Found by** an independent test with firewall rules on the replica port (`raft-status-healthy-while-stalled`).

**Cause.** A turn needs calls only from the followers to the leader. Replicas compared one bit, calls in both directions, which all of
them lacked. So a leader that nobody could call stayed.

**Fix.** They compare a [severity](../../docs/storage.md#leadership), and one that a majority can call ranks better. Admission and fencing
do not read it. A sum of impairments was the other option, but with all banks down it would move the lead without restoring any work.

Wrong guess: that a request which arrives shows a working call. With only the leader's large replies dropped, it saw calls in both
directions and kept its term in 3 of 3 runs. A request now says whose replies its sender gets, and that leader was replaced after 9.6 s.

**Tests.** `tests/integration/test_one_way_firewall.py`, and 17 combinations of faults in `test_replica_health.py`. The find's script,
one run each, in checkpoints accepted from 16 s to about 40 s after the fault:

| Blocked calls | Before | After |
|---|---|---|
| To the leader and to one follower | 0 | 38, one takeover |
| To the leader, with one follower down | 0 | 61, one takeover |
| From the leader, with one follower down (control) | 121 | 69 on busier cores, no takeover |

**Cost.** One field in the replicas' statuses. Followers that no majority can call are now shown as not ready while the ring runs.

Experts needed [a further fix](one-way-experts.md).

**Random faults after these changes** (`overlapping_faults.py`, 300 padding commands). No violation with 1 replica (seed 9103) or 3
(seed 9301, before requests named the replies). With 5 (seed 9502), a replica did not exit within 30 s of SIGTERM, on cores so overloaded
that `status` took 46 s. The cause was not established. The same seed passed under less load, which does not rule out a bug.

# Too small an MTU at etcd's Raft leader stops the ring

**Open.** No fix was tried in the code: no time was left to test a change to leadership independently. No entry is lost.

**Found by** an independent test of [an earlier fix](leader-cannot-send-deltas.md) (`ledger-raft-leader-cannot-send-entries`).
It dropped one replica's packets of 1,400 bytes or more to its peers, on all three ports. 5 of 5 deployments stalled. Three resumed
by themselves after about 125, 168 and 187 s, on overloaded cores; the others stalled until the replica was killed or the fault was
removed. After a SIGKILL of the replica, 3 checkpoints were accepted within 3 s.

**Cause.** Raft sends heartbeats and entries on separate connections. The heartbeats pass, so there is no election, while no write
commits. Reads need only heartbeats, so all three replicas keep `has_quorum`, and `_replace_isolated_raft_leader`, which acts only
if no majority has it, never does.

**Wrong guess.** That padded statuses cover this fault. They replace the ring's leader, but claiming a term is a write to etcd. That
fix's test impaired only the replica port.

**Fix to try.** A replica gives up its member's Raft leadership if its padded statuses reach no majority, or if its writes do not
commit. A transfer alone is not enough, since it needs a follower that has caught up. Each action was applied once, 14 s into the
test's stall:

| Action at the faulty replica | Result |
|---|---|
| `transfer_raft_leadership` | No append in the 26 s observed |
| SIGSTOP of its member | 3 appends within 1.9 s |
| Killing the replica | 3 appends within 1.9 s |

So try the transfer first, and then pause the member for longer than an election. A paused member needs no
[admission](../docs/storage.md#what-waits), unlike a stopped one. To check: that the member is always resumed, that the watchdog
does not restart it meanwhile, and that a slow disk or a fault at every replica does not cause one election after another.

**Test.** `tests/known_issues/test_raft_leader_mtu.py` relays all three ports, and discards a connection's data from the first TLS
record of 1,400 bytes or more that the Raft leader's replica sends. It failed as expected in 7 of 7 runs, with a
timeout of 28 s. With the fault at a Raft follower it passed in 8 of 8, in at most 7 s.

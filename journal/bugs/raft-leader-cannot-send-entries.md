# Too small an MTU at etcd's Raft leader stopped the ring

**Found by** an independent test of [an earlier fix](leader-cannot-send-deltas.md) (`ledger-raft-leader-cannot-send-entries`).
It dropped one replica's packets of 1,400 bytes or more to its peers, on all three ports. 5 of 5 deployments stalled. Three resumed
by themselves after about 125, 168 and 187 s, on overloaded cores; the others stalled until the replica was killed or the fault was
removed. After a SIGKILL of the replica, 3 checkpoints were accepted within 3 s.

**Cause.** Raft sends heartbeats and entries on separate connections. The heartbeats pass, so there is no election, while no write
commits. Reads need only heartbeats, so all three replicas keep `has_quorum`, and `_replace_isolated_raft_leader`, which acted only
if no majority had it, did nothing. It tried a transfer once the peers' statuses stopped arriving, but Raft hands over only to a
follower with the whole log (`pr.Match == r.raftLog.lastIndex()` in `raft.go`).

**Wrong guess.** That padded statuses cover this fault. They replace the ring's leader, but claiming a term is a write to etcd. That
fix's test impaired only the replica port.

**Options.** Each action was applied once, 14 s into the test's stall:

| Action at the faulty replica | Result |
|---|---|
| `transfer_raft_leadership` | No append in the 26 s observed |
| SIGSTOP of its member | 3 appends within 1.9 s |
| Killing the replica | 3 appends within 1.9 s |

**Fix.** `_replace_isolated_raft_leader` also counts checks in which the replica exchanges padded statuses with no majority. Once
that has lasted for three heartbeat timeouts and a barrier write does not commit, it pauses its member for five election timeouts.
To Raft that is a freeze, so no entry depends on it, and the member needs no [admission](../../docs/storage.md#what-waits). The
watchdog does not count the pause. A follower that cannot call the leader, and a leader that no majority calls, now report that. At first every disconnected replica did,
and an independent test showed that `status` then called a ring `unavailable` that ran with calls in one direction. Exempting every
leader then hid a stall with the other direction blocked.

| Tried or considered | Result |
|---|---|
| A transfer before the pause | Not built: it would fail after 3 s for each peer. The barrier write shows the same in 2 s. |
| A transfer if disconnected although writes commit, and a reset of the wait at any new entry | With the fault at every replica, small entries reset the wait: 10 transfers in 100 s, against 8. Now the transfer needs the same condition as before, and each check with a new entry takes one timeout off the wait. |
| A pause on a disconnection that is only sampled at each check | Paused after 8.1 to 9.9 s instead of 10.0 to 11.8 s. Dropped, because slow disks and one late status would meet it. |

**Measured** with the fault harness: real processes, 4 banks, nftables, and two to four jobs on 5 cores. The checker found no violation
in any run. Times are from the fault until 3 more checkpoints were accepted.

| Fault | Before | After |
|---|---|---|
| From the Raft leader, 3 replicas | 74.4, 77.2 s | 12.9, 15.5, 15.9, 17.0 s |
| From the Raft leader, 5 replicas | 49.1, 61.3 s | 13.1 s; 12.4 s with etcd 3.5.16 instead of 3.4.23 |
| The faulty member made Raft leader again, 6 times | | 12.2 to 17.1 s |
| Both directions, 3 replicas | | 7.6 s, by an election without a pause |
| At every replica, for 100 s | Stalled with 8 transfers; `status` said `running` | Stalled with 8 transfers and no pause |
| Every disk frozen for 5 s at a time, for 50 s | | No pause; 2 transfers by the earlier rule |
| All replicas and 40 busy loops on one core, for 60 s | | No pause or transfer |
| SIGKILL or SIGTERM of the replica during the pause | | Its member was gone 2 s later |

`status` showed the faulty replica as not ready in each run in which it stayed up.

**Test.** `tests/integration/test_raft_leader_mtu.py` relays all three ports, and discards a connection's data from the first TLS
record of 1,400 bytes or more that the Raft leader's replica sends. Its timeout of 28 s was replaced by 90 s, so that it
asserts no speed; an independent check showed that 240 s let a stall of 190 s pass. It fails without the fix, and passed 8 of 8 runs on 2 shared cores, with etcd 3.4 and 3.5. The version with 28 s
passes too. `test_raft_leader_replacement.py` checks when a replica acts.

**Cost and limits.**

- A transfer by the earlier rule now waits until a disconnection has ended or is confirmed: 9.3 s instead of 7.7 s in one run.
- A fault on etcd's ports alone, or for jumbo frames alone, needed [another fix](mtu-fault-beside-intact-statuses.md).
- A replica that hears from no peer cannot tell whether they all have the fault, so it may then pause too, at doubling intervals.
- The faulty member often has no quorum as a follower either. In one run the watchdog then stopped it, and it rejoined only after
  the repair.

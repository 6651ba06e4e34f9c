# An MTU fault that let the statuses pass stopped the ring

**Found by** an independent test of [the pause of a Raft leader](raft-leader-cannot-send-entries.md) (`raft-leader-mtu-undetected`).
Large packets were dropped on etcd's ports only, or only above 4,000 bytes. The ring stalled, and `status` said `running`.

**Cause.** The only evidence of the fault was the failure of statuses of 1,500 bytes on the replica port.

**Fix.** A status says whether the replica's appends or claims fail. After three heartbeat timeouts of that without a new entry, every
replica reports it, and the Raft leader tries a write. It pauses its member if the write fails, a read succeeds and the commit index has
not moved. Statuses were also padded to the machine's largest MTU during the measurements below, which was
[undone](jumbo-padding-on-slow-links.md).

| Option not taken | Why |
|---|---|
| Pause after failed writes alone | Slow disks and etcd's quota fail them too. |
| Try a write at every check | An idle ring would write for ever. |
| Pad every status to 9,000 bytes | 720 kbit/s between two replicas, also on slow links without jumbo frames. |

**Measured** on real processes with 3 replicas, 4 banks and nftables, on overloaded cores, one run each.

| Fault | Before | After |
|---|---|---|
| Jumbo frames from the Raft leader (the find) | Stalled for the 60 s observed | 5 checkpoints after 22 s |
| etcd's ports, from the Raft leader | Stalled for the 63 s observed | Stalled for 13 s; 12 s if it also led the ring |
| The same in both directions | | 4 and 12 s |
| Jumbo frames from every replica | | Stalled, with 4 transfers in 47 s; `status` said `unavailable` |
| Every etcd sync delayed by 0.4 or 0.7 s, or the Raft followers' by 0.5 or 1.5 s | | No pause, transfer or takeover |
| All replicas and 20 busy loops on one core | | No pause, transfer or takeover |

**Tests.** `tests/integration/test_etcd_port_mtu.py` and `test_raft_leader_replacement.py`. The expected failure
moved the fault to the next Raft leader at once, four times. With the fix it failed at the second fault in the 2 runs that got there,
because the relay still stalled the first replica's connections, so two of three were faulty. Each of the four faults now gets a new
cluster, with the same timeout.

**Cost.** One field in the statuses.

# Statuses padded to a jumbo frame saturated slow links

**Found by** an independent fault test of [the detection of MTU faults](mtu-fault-beside-intact-statuses.md)
(`xfaults-jumbo-padding-saturates-slow-links`). With an unused interface of MTU 9,000 on each machine, a ring with throttled links nearly stopped.

**Cause.** Every status was padded to the machine's largest MTU: 720 kbit/s per peer instead of 120, which starved etcd.

**Fix.** Statuses are padded to 1,500 bytes again. Padding only some statuses was not tried: it needs state for each peer, and still adds
traffic to a healthy ring.

**Test.** The find's script; no test in the suite measures the traffic. Turns accepted in 40 s:

| Per peer | 2 Mbit/s | 1 Mbit/s | 700 kbit/s | 500 kbit/s | Takeovers |
|---|---|---|---|---|---|
| Before, 3 runs | 49 to 120 | 19 to 30 | 3 to 6 | 1 to 2 | 1 to 4 |
| After | 237 | 138 | 77 | 48 | 0 |
| After, on overloaded cores | 77 | 15 | 17 | 11 | 0 |

**Cost.** One fault is no longer detected. With an MTU of 9,000 and packets above 4,000 bytes dropped, one run each without the padding:

| Dropped at | Result |
|---|---|
| The Raft leader, all ports, both directions | Stalled for 14 s; 12 s if it also led the ring |
| The ring's leader as a Raft follower, all ports, outgoing or both directions | No stall over 4 s |
| The ring's leader, the replica port alone, outgoing | 6 turns in 53 s and no takeover; `status` said `running` and awaited storage receipts |

[A later fix](jumbo-frames-on-replica-port.md) detects the last row.

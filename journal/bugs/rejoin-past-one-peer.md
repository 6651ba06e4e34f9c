# One peer of five blocked or delayed a rejoin

**Found by** an independent fault test of the core (L8, L10).

**Causes.** A replica always proved the quorum through its first peer. A joining etcd also waits 10 s each for a silent peer's
`/members` and `/version`, and the watchdog stopped it after 7.5 to 15 s.

**Fix.** A retry calls the peer that has not failed, or failed longest ago. Trying every peer within one attempt would withhold the
member's log position for longer. The watchdog exempts a member without a Raft log for 20 s for each unreachable replica.

| Fault | Ready before the fix | After |
|---|---|---|
| One peer's etcd client port drops the replica's packets | Not in 60 s, 2 of 2 runs | 4, 4 and 3 s |
| One peer is frozen | 28, 52 and over 59 s | 28, 24 and 24 s, with no restart by the watchdog |

**Cost.** A member that really hangs at its start is restarted up to 20 s later for each unreachable replica.

A blocked port of the Raft leader still stopped a rejoin, which needed a transfer of the leadership. A [new member id](../member-ids.md) needs none.

**Tests.** `tests/integration/test_rejoin_past_silent_peer.py`.

# The link-outage rule erred both ways in a large ring

**Found by** reading [the rule](flapping-leader-link.md) in an independent test of the core (B7, L22), then shown on real processes.

**How it showed.** There were 3 replicas and 20 banks, with turns too long to end. The faulty links dropped packets for 3 s in every 6 s.

| Faulty links | Result |
|---|---|
| From every bank but one subscribed bank to the leader | 6 trainers in a row were refused as `disconnected`, each a miss, until the reachable bank's turn. The leader stayed. |
| From the trainer and the next 8 banks to every replica | The same turn was `interrupted` 34 times in 200 s, with a takeover about every 12 s. No bank was skipped. |
| The same with the next 7 banks, as a control | Each was refused once, and a healthy bank trained after 45 s. |

**Cause.** The leader sends heartbeats to only 9 banks, which from 18 banks on are no majority. So it sees its own outage only if all 9 are
silent, and cannot tell that from 9 faulty banks. Each leader counts such outages for `turn_timeout_seconds`; the stall was not run to its end.

**Fix.** No threshold on 9 banks separates the two cases, so the leader now asks the others. While the trainer and another subscribed bank have missed a
heartbeat, it also sends heartbeats to the idle banks, at most one timeout's worth each. An outage is the loss of more connected banks than still answer.
The special case for "all subscribed banks" and its time limit are gone. An unanswered probe never makes an idle bank count as dead.

Not built: permanent heartbeats to all banks, which are 2,500 messages a second at 1,000 banks; and a random sample, which adds a chance of error to save a few seconds of messages.

**Tests.** `tests/unit/replica/test_large_ring_outages.py`, on `SessionRegistry` with a simulated clock: one reachable bank of 12, 40 or 240 hides no outage,
and 8, 9 or 20 adjacent flaky banks of 40 cause none. `tests/integration/test_missing_leader.py` has one outage of each kind on 26 real banks and one replica. The flapping runs in the table were not repeated.

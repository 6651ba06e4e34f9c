# The link-outage rule errs both ways in a large ring

**Found by** reading [the rule](flapping-leader-link.md) in an independent test of the core (B7, L22), then shown on real processes. **Open.**

**How it showed.** There were 3 replicas and 20 banks, with turns too long to end. The faulty links dropped packets for 3 s in every 6 s.

| Faulty links | Result |
|---|---|
| From every bank but one subscribed bank to the leader | 6 trainers in a row were refused as `disconnected`, each a miss, until the reachable bank's turn. The leader stayed. |
| From the trainer and the next 8 banks to every replica | The same turn was `interrupted` 34 times in 200 s, with a takeover about every 12 s. No bank was skipped. |
| The same with the next 7 banks, as a control | Each was refused once, and a healthy bank trained after 45 s. |

**Cause.** The leader sends heartbeats to only 9 banks, which from 18 banks on are no majority. So it sees its own outage only if all 9 are
silent, and cannot tell that from 9 faulty banks. Each leader counts such outages for `turn_timeout_seconds`; the stall was not run to its end.

**No fix was tried.** A lower threshold widens the second case and a higher one the first, and each earlier change of this rule regressed.

**Tests.** `tests/known_issues/test_large_ring_outages.py` has an expected failure and a control for each, on `SessionRegistry` with a simulated clock.

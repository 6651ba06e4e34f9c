# Load in a vote replaced a leader, and a slow leader stayed for minutes

**Found by** a review of the project's records (K96), and a deployment of 240 banks. There, the two slower replicas led 74 of 269 turns, and each takeover repeated a turn.

**Cause.** The leader's probes ran beside a vote's downloads, and the followers' on idle machines. A threshold of 1.5 hid real differences of 1.1 to 1.3, and was crossed by that bias and by noise instead.
The follower then claimed the term in mid-turn.

**Fix.** Replicas are compared by samples from idle machines, a takeover needs 9 new samples, and it waits for the seal. [slow-leader.md](../slow-leader.md) has the rule and its figures.

**Tests.** `test_speed_comparison.py`, above all `test_fastest_replica_leads_within_a_minute_and_stays`, and `test_slow_leader.py`.

**Cost.** A replica's start runs 9 probes, about 3 s, before it can train. A leader that suddenly becomes three times slower is left after 89 s instead of 69 (simulated).

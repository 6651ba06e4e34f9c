# A leader with a slow link made every bank forfeit every lap

**Found by** an independent test of the core, as a lead (B7, L5).

**How it showed.** The link between the leader and 4 banks was limited to 1 Mbit/s, with turn and step timeouts of 20 s and 4 s.
After 28 refusals as `timeout`, the run ended as `complete` with 1 of 8 turns. Both followers were healthy.

**Cause.** Heartbeats still arrived, so the leader had no [link outage](flapping-leader-link.md) and reported no impairment.

**Fix.** Once more than a tenth of the banks, and at least two, have timed out without a sealed turn, the leader has severity 2
for 10 s, and a follower takes over. The same script then kept 8 of 8 turns, with 3 timeouts and 1 interruption.

Rejected without a run: refusing these turns as `interrupted` would hide slow banks and retry them for ever. A severity that lasts
until a turn is sealed would reach every replica if all banks are slow, and then prevent a takeover for any other fault of severity 2.
A threshold of half the banks comes too late for 240 banks, whose fourth miss follows the first by about 56 slots. With a tenth, a replay
of their queue reaches the threshold after 60 timeouts, before any fourth miss.

**Cost.** If the banks are slow, the leadership moves in vain, and each new leader grants a turn its whole timeout again. With every
replica's link limited, the run had 12 terms, 10 interruptions and the same 28 timeouts. It still ended as `complete` with 1 of 8 turns.

**Tests.** `test_leader_under_which_every_turn_times_out_is_replaced` in `tests/integration/test_missing_leader.py`, and
`test_only_timeouts_of_over_a_tenth_of_the_banks_without_a_turn_allow_a_takeover` in `tests/unit/test_replica_sessions.py`.

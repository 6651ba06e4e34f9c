# A leader with a flapping link made every bank forfeit every lap

**Found by** an independent test of the core (B7, L5).

**How it showed.** The link between the leader and the banks dropped packets for 3 s in every 6 s. The run ended as `complete`, with 1 and 3 of 12 turns.

**Cause.** Each broken turn counted as its bank's miss. Sessions stayed open, so the leader reported no impairment.

**Fix.** The loss of most banks, or of all subscribed ones, at once counts against the leader: the turn is `interrupted`, no bank is skipped for 10 s, and a
second outage without a sealed turn lets a follower take over. The same script then kept 12 of 12 turns, with 3 interruptions.

Counting missed heartbeats in the severity was rejected: only a leader sends any, so frozen banks would move the leadership for ever.
The losses of idle banks are not counted, or 20 restarts among 240 banks would outnumber the subscribed ones.

The first version needed only a majority of the subscribed banks. In an independent test, a flaky link at 5 of 12 banks then caused 9 takeovers,
which interrupted the healthy banks' turns. Adjacent banks of a large ring can still be all the subscribed ones, hence the limit of `turn_timeout_seconds`.
The second version needed every subscribed bank, so one reachable bank of 6 hid the outage, and 3 of 12 turns were kept. A ring with over twice as many
banks as subscribed ones [still has that gap](large-ring-link-outages.md).
The trainer must be among the lost banks: with a flaky link at 3 of 5 banks, 10 takeovers interrupted a healthy one.

**Cost.** The refusal of a disconnected trainer takes 0.1 s longer. If all subscribed banks really die together, their first skip waits 10 s.

**Test.** `test_outages_of_the_leaders_link_cost_no_bank_its_turn` in `tests/integration/test_missing_leader.py`.

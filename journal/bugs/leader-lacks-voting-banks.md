# A leader that reached half the banks kept its term

**Found by** an independent test of takeovers. With 2 of 4 banks cut off from the leader, the ring stalled for the 190 s
observed.

**Cause.** `has_quorum` allowed half of the banks to be absent, which is only the limit for passing banks over. In rings
of 2 to 10, a vote needs more banks than that leaves.

**Fix.** It counts the banks that a turn's committee needs, and those of a panel while the turns wait for it.

Wrong guess: that `can_reach_quorum` is the right limit. It assumes a panel for every vote. With default rules, it
would replace a leader that still passes turns in rings of 11 to 16. It would also let no follower at that limit
replace a leader that reaches no bank at all.

| Banks | 3 | 4 | 5 | 8 | 10 | 11 | 12 | 16 | 17 |
|---|---|---|---|---|---|---|---|---|---|
| May be absent: before | 1 | 2 | 2 | 4 | 5 | 5 | 6 | 8 | 8 |
| `can_reach_quorum` | 0 | 1 | 1 | 3 | 4 | 4 | 5 | 7 | 8 |
| Now, without a panel | 0 | 1 | 1 | 3 | 4 | 5 | 6 | 8 | 8 |

The stricter limit has a side effect. With one of 3 banks down every replica is impaired, so none would have replaced
a leader whose disk hangs, and no operator could have suspended that bank. A blocked disk now ranks below the other
impairments.

**Tests.** `test_leader_that_reaches_two_of_four_banks_is_replaced` on real processes,
`test_follower_without_banks_replaces_leader_with_a_blocked_disk`, and `test_replica_health.py`, which compares the limit
with `decide_vote` for 2 to 17 and 40 banks. An older test there expected a quorum with 3 of 5 banks, whose 2 verdicts
cannot win 4 seats. It now expects 4.

**Cost.** One field in the replicas' statuses. In rings of 11 to 16, a leader that is exactly at the limit keeps its term
and trains, and its reviews of experts wait until another bank connects.

# A leader that reaches half the banks keeps its term

Found by an independent test of takeovers. With 2 of 4 banks cut off from the leader, the ring stalled for the 190 s
observed.

**Cause.** `has_quorum` allows more absent banks than a vote does.

**Not fixed, and not tried.** `can_reach_quorum` has the limit of a vote.

**Test.** `test_leader_that_reaches_two_of_four_banks_is_impaired`.

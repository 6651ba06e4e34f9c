# A bank admitted during a lap's last turn got no turn in that lap

**Found by** an independent reading of the code (M4), and confirmed on the fold, not on real processes.

**How it showed.** With the fourth of 4 turns open, a fifth bank was queued only for the next lap.

**Cause.** `set_member_status` took the planned laps from the queue, which the open turn has left.

**Fix.** From ledger version 4, the newest lap that has begun counts too, while a turn of it is open or deferred. The first
fix left out deferred turns, and an independent test on real processes showed a final release without the admitted bank. The same applies to a
resumed bank. Versions 1 to 3 fold as before.

**Test.** `test_bank_admitted_during_the_last_turn_of_a_lap_trains_in_that_lap` and
`test_bank_admitted_while_only_a_deferred_turn_remains_trains_in_that_lap`.

**Cost.** An unreleased version 4 ledger that holds such an admission or resumption no longer folds.

An independent reading showed that the new turn could precede deferred ones although its lap was beyond a lowered lap count, which
ends the run without them. It now moves last (`test_admission_beyond_the_lap_count_leaves_a_deferred_turn_first`).

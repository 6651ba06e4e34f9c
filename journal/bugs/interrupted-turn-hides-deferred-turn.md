# An interrupted turn beyond the lap count ended the run early

**Found by** reading the code behind [lower-lap-count](lower-lap-count.md), and by an independent test on real processes.

**How it showed.** After `set-laps 1` during a turn of lap 2, and a leader change in that turn, a deferred turn of lap 1 stayed
behind it in the queue.

**Cause.** The run ends at the first slot beyond the lap count. `abort_attempts` put such a slot first. By the code, a split
review could also put one before scheduled slots.

**Fix.** Both now call `move_unscheduled_slots_last`, like every other insertion. It is a rule of ledger version 4.

**Test.** `test_interrupted_turn_beyond_the_lap_count_leaves_a_deferred_turn_first`.

# A flag under a lower lap count dropped turns

**Found by** an independent test of the ring's commands (`ring-lower-lap-count-drops-rolled-back-turns`). After
6 laps, `set-laps 2`, a flag in lap 3 and `set-laps 6`, none of 15 rolled-back turns was trained again.

## Cause

`schedule_retraining` left out the slots beyond the lap count. `planned_lap` then stayed where it was, so
nothing planned those laps again.

## Fix

From ledger version 4 these slots stay in the queue, where they wait like any slot beyond the last lap.
Refusing the lower count was the other option, but it is the way to end a run at once. Leaving them to
[`turn_requeued`](../owed-turns.md) alone would show the run as complete until the banks connect.

The run ends at the first slot beyond the lap count, so a deferred turn of an earlier lap behind such a slot
was never reached either. A flag and `set-laps` now move the slots beyond the count to the back.

The checker forgot these turns too. It now keeps them, and demands them once the count covers them.

## Tests

`test_higher_lap_count_trains_the_turns_that_a_flag_undid_under_a_lower_one`,
`test_lower_lap_count_keeps_a_deferred_turn_of_an_earlier_lap` and
`test_checker_reports_turns_that_a_lower_lap_count_dropped`.

## Cost

A rule of ledger version 4. Rolled-back extra turns now come first if more extra turns are needed.

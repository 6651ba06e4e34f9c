# Repeating a lost `member resume` made `simulate` suspend the bank

**Found by** an independent test of the operator's tools (M5, O2). It was a gap in [an earlier fix](simulate-repeats-ended-suspension.md).

**How it showed.** A recovery lost a suspension and its end. The operator repeated the resumption, as the warning advised, and in 1 of 12 runs the
simulation then suspended the bank.

**Cause.** The resumption stops being lost a moment before the suspension's file is deleted. A poll in between saw only the suspension.

**Fix.** The monitor remembers that it skipped a superseded command.

**Left.** If the operator's command is killed in that moment, the next start repeats the suspension, with a warning. This was not run.

**Test.** `test_ended_suspension_is_not_repeated_after_its_resumption_is` in `tests/integration/test_simulate_resume.py`.

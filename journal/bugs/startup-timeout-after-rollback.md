# A rollback to checkpoint 0 waited for every bank again

**Found by** an independent reading of the code; shown in a unit test, not on real processes.

**Cause.** The leader took "the tip is checkpoint 0" for the start of the run. After a flag of the first turn, one absent bank
stopped the ring until the term was `startup_timeout_seconds` old.

**Fix.** It waits only while no checkpoint has ever been accepted.

**Test.** `test_startup_timeout_applies_only_before_the_first_checkpoint`.

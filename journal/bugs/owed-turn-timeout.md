# An owed turn got no new timeout

Found by an independent test of retraining. After a slow link, the turn timed out until the leader restarted.

**Cause.** The time spent on a turn was cleared only by a flag.

**Fix.** Requeueing the turn clears it too.

**Test.** `test_requeued_turn_has_its_whole_timeout`.

# `status` omitted the undone flag of a turn beyond the rollback horizon

**Found by** an independent test of archives and backups (`archive-undone-flag-not-listed`).

**Symptom.** A deep rollback retrained a turn, the operator flagged the new checkpoint, and a restore undid that flag. `status` did not list it,
the repeated flag was refused as needless, and the turn was accepted again.

**Cause.** The operator's tool looked for the same turn, and for a release with the same weights, in the state snapshot. That omits the fold's old checkpoints.

**Fix.** A replica looks them up in its whole fold (`FindFlagTargets`). That happens when the list is made, so it also covers commands that earlier releases stored.
A turn that only the new epoch trained is still not listed.

**Tests.** In `tests/unit/protocol/test_lost_flags.py`: `test_flag_of_a_retraining_is_listed_as_that_of_a_turn_beyond_the_horizon`
and `test_flag_of_a_turn_that_only_the_new_epoch_trained_is_not_listed`.

**Cost.** One call for each undone or repeated flag. If only replicas of 0.5.0 answer, the tool searches the snapshot as before.

# A repeated flag removed another turn after a return to an abandoned ledger

Found by an independent test of recovery. `status` advised the repetition.

**Cause.** A reused id was recognised only by a higher epoch.

**Fix.** The operator also stores the entry that it flagged, and compares that.

**Test.** `test_flag_is_not_repeated_on_another_history_without_a_higher_epoch`.

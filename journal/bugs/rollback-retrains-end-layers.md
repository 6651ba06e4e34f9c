# A rollback in a continuous ring made every bank train its end layers again

**Found by** an independent test of the ring's defences (N5).

**How it showed.** After a flag three laps deep, the plans of the last lap had an `end_layer_learning_rate` of 0.0002, and all four banks' heads changed.

**Cause.** `choose_next_record` froze the layers only for a slot with `is_incremental`, which laps that are planned again, extra turns and requeued turns lack. It also took a bank without a known data revision for a new one, but a rollback of three revisions leaves none.

**Fix.** The leader freezes them in every lap beyond the first model's `lap_count`, once the bank has a turn in the lineage. The fold is unchanged. So the extra turns after a failed audit train only the backbone in a continuous ring. The effect on quality was not measured. Laps that are planned again still have turns of full length.

**Test.** `test_end_layers_stay_frozen_in_the_laps_that_a_rollback_repeats` in `tests/unit/replica/test_lap_starter.py`.

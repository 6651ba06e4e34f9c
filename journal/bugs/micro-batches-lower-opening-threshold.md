# With micro-batches, the first bank could still get honest turns refused

**Found by** an independent test of [the fix](first-turn-sets-stream-limits.md), in in-process rings of 12 banks with a scaled first turn. With 4 or 8 micro-batches, 2 of the next 4 honest turns were refused; with 1, none.

**Cause.** The threshold was divided by the square root of the plan's `step_count`, which counts micro-batches. The noise depends on the optimizer steps, since rows are sampled for each of those.

**Fix.** It uses the count of optimizer steps.

**Test.** `test_small_first_activations_get_no_honest_turn_of_micro_batches_refused` in `tests/integration/test_opening_colluders.py`.

# The replicas refused no heavy poison in opening turns with large batches

**Found by** an [independent comparison](../dense-kernels.md#both-changes-together) of the routed preset before and after its new kernels. With 2,000 of 8,000 rows a step, the replicas had refused 13 of 13 `heavy` turns in the opening, and now none.
The updates were still scaled to a quarter, and honest verifiers failed all 13. No release had this bug.

**Cause.** The [threshold for a turn's own concentration](../opening-refusals.md) is the sampling noise of small batches, and fell only with the step count.
In its unit, where it is 0.32, such `heavy` turns of 16 to 113 steps have 0.14 to 0.21, and honest ones 0.01 to 0.02.

**Fix.** It falls with the square root of the turn's gradient rows, counted in batches of 128. It is unchanged for batches up to that size.

In three vetted rings of 16 such steps (`transactions`, `regional` and `segments`, seeds 8870 to 8872), honest turns then had 0.02 to 0.14 and `heavy` ones 0.64 to 0.94.
All 15 honest turns were kept. The replicas refused 5 of the 6 poisoned ones, and the committee the other.

**Not measured:** batches between those sizes, and honest turns after colluders. A threshold that is too low there leaves an honest bank [as exposed as in 0.5.0](first-turn-sets-stream-limits.md).

**Test.** `test_noise_threshold_of_an_opening_turn_falls_with_its_batch_size` in `tests/unit/vetting/test_vetting_stream_refusal.py`.

# The bank with the first turn could get honest turns refused

**Found by** an independent test of the ring's rules. After one turn of tiny activations and gradients, the stream check refused 2 honest turns in a ring of 12.

**Cause.** The first turns are the reference, and even the absolute threshold of refusal is in the reference's units.

**Fix.** In the opening, a turn is refused only if it is also concentrated relative to its own rows. [The options](../opening-refusals.md) have the figures.

**Not changed.** Colluders who open a ring can still get honest updates scaled to a quarter until they are a minority of the turns.

**Test.** `test_small_activations_in_the_first_turns_get_no_honest_turn_refused` in `tests/unit/vetting/test_vetting_stream_refusal.py`.

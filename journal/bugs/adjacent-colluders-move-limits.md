# Colluders with adjacent turns could set the limits and the reference

**Found by** a review of every limit, and reproduced in unit tests. With 24 adjacent turns of 240, the clip size and the stream limits fell to the colluders' values.

**Cause.** Those limits follow the newest 32 turns down, and the reference averaged 32 turns, whatever the ring's size. Colluders are adjacent in a fixed order, or can defer their turns.

**Fix.** The limits follow at least a sixth of a lap, in which each bank counts once. The reference averages at least a lap.

**Cost.** From 193 banks the limits fall more slowly: at 240 they follow 40 turns. From 33 banks the reference follows new data more slowly.

**Tests.** `test_adjacent_turns_of_a_tenth_of_the_banks_move_no_limit` in `tests/unit/vetting/test_vetting_minorities.py`, and `test_adjacent_colluders_after_the_opening_set_neither_the_limits_nor_the_reference` in `test_vetting_stream.py`.

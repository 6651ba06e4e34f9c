# A small ring drops a missed turn too early

**Found by** an independent test of the ring (T6).

**How it showed.** With 4 banks, a dead bank's turn was dropped after 18 turns instead of 56.

**Cause.** `insert_slot` cannot move a turn beyond the queue, which holds at most two laps.

**Open.** No fix was tried. Planning more laps ahead would publish the order earlier. The bank trains again in the first lap after its return.

**Test.** `tests/known_issues/test_deferral_distance.py`.

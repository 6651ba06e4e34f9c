# A small ring dropped a missed turn too early

**Found by** an independent test of the ring (T6).

**How it showed.** With 4 banks, a dead bank's turn was dropped after 18 turns instead of 56.

**Cause.** `insert_slot` cannot move a turn beyond the queue, which holds at most two laps.

**Fix.** From ledger version 4, a deferred slot keeps the distance that exceeded the queue, and moves on when the next lap is planned.
Planning more laps ahead was the other option. It would publish the order earlier, and reset the count of automatic rollbacks.

**Test.** `tests/unit/test_deferral_distance.py`. The find's script lost no turn in an outage of 26 turns.

**Cost.** A bank of a small ring that returns has more turns to catch up. They are consecutive if the run ends first.

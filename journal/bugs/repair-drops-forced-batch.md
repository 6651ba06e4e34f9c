# Repairing a forced batch emptied it

**Found by** an independent test of the row store, on the unchanged commands. After a flipped bit and the advised import, the batch was `stored` with 0 rows,
and 15 fraud labels were gone.

**Cause.** The rows were filtered by the request's flag instead of the batch's.

**Fix.** A further reading keeps the batch's flag, and `decide_events` reads only that. A repair is now also held while a deletion is damaged. See
[row-history.md](../row-history.md).

**Tests.** `test_repaired_batch_stays_forced`, `test_repair_is_held_while_a_deletion_is_damaged`.

**Cost.** None.

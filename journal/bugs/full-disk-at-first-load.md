# A full disk at the first load cost a turn

**Found by** an independent test of data loading (`data-full-disk-loses-turn`). A disk that was full for
3 s made the bank decline its only turn as `no_data (the bank's file has no rows)`. `simulate` exited with 0.

## Cause

A bank that cannot copy its file joins with an empty dataset, so that the status can report it. The leader
could not tell that from an empty file, and `no_data` ends the bank's lap.

## Fix

A session with no rows and a file that is not loaded counts as dead. The leader then waits for it at the
start of a run, moves its turn back, and waits again before it ends the run.

The find suggested declining as `declined`. That moves the turn back three times, which a ring of 3 banks
uses up within its two other turns. The flag also travelled in a message of its own, after the row count, so
the leader could open the turn in between. Both are now in one message.

## Test

`test_bank_whose_disk_is_full_at_the_start_keeps_its_turn` in `tests/integration/test_banks_without_rows.py`.

## Cost

A run's first turn waits up to `startup_timeout_seconds` for such a bank. The Follow request changed,
within protocol version 3.

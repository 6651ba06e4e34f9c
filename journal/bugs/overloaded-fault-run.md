# A fault run on an overloaded machine reported a stall (K53)

**Found by** `ringvet bench faults --replicas 3 --faults 250 --turns 600 --seed 313` at a load average of 160 on 32 cores. Its
rerun on a quiet machine showed nothing. I ran it again on 5 cores beside 16 busy loops, which is about that load per core,
and it failed in the same way after 15 minutes: `no progress within 180.0 s`.

**Cause.** The ring had not stalled. In those 180 s it accepted over 50 turns, and the run's own flags undid 52. No gap between two
accepted turns of the run exceeded 50 s. Flags come at a fixed rate and undo up to 13 turns each, so on a slow machine the
lineage stops growing. Turns that build on a flagged one must be undone, so no change to the ring but speed could pass that test.

**Fix.** The run counts the turns that its own flags undo as progress, as it already did for deep flags. It still needs 10 newly
accepted turns in 180 s, and an automatic rollback still counts against it. An independent review confirmed the analysis and
found no stall that only the old criterion catches. Both criteria take a pause and its resumption for progress.

**Result.** Under the same busy loops the run passed: 342 faults, 944 accepted checkpoints and no violation, so P8, which the
first run had broken with a shorter cache lifetime, held too.

**Test.** `tests/unit/test_progress_count.py`.

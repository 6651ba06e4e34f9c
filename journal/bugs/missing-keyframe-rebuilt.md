# A replica that was still copying rebuilt the whole lineage

**Found by** a reading of the checkpoint store (L20).

**How it showed.** In a unit test with an empty disk, loading checkpoint 131 fetched and applied 131 deltas. The weights were right.

**Cause.** A rebuild stopped only at a keyframe on the replica's own disk.

**Fix.** It first asks the peers for a missing keyframe whose parent is not cached. The same load now fetches 4 objects.

**Test.** `tests/unit/test_missing_keyframe.py`.

**Cost.** One failed download for each missing keyframe that no peer serves.

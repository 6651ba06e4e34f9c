# A replica exited if it could not rename a corrupt object

**Found by** an independent test of the core (L10, L22), on an ext4 volume that was mounted read-only.

**How it showed.** With one damaged file in `objects/`, the replica exited 10 to 20 s after each of 5 starts with `Read-only file system`.

**Cause.** The failed rename to `DIGEST.corrupt` replaced the error that callers handle. Only the backup caught it.

**Fix.** The read reports the object as unavailable whether or not the rename succeeds. The backup's own handling is deleted.

**Test.** `test_damaged_keyframe_that_stays_on_the_disk_is_rebuilt[replace]` in `tests/unit/test_missing_keyframe.py`.

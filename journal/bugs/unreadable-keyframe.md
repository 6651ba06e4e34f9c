# A keyframe that could not be read was never rebuilt

**Found by** an independent test of the core (L20, L22), with a preloaded `read` that fails for one inode.

**How it showed.** A single replica restarted while reads of its newest keyframe returned `EIO`. No turn was accepted in 60 s, although every delta
was intact, and `status` awaited the files of a checkpoint. A keyframe with 8 wrong bytes was rebuilt.

**Cause.** A keyframe was rebuilt only if its file was absent. A wrong digest renames the file, but a read error does not.

**Fix.** A keyframe that awaits repair is rebuilt even if its file exists.

**Test.** `test_damaged_keyframe_that_stays_on_the_disk_is_rebuilt[open]` in `tests/unit/test_missing_keyframe.py`.

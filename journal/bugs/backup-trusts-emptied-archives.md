# A backup and a restore said that emptied archives held the checkpoints

**Found by** an independent test of archives and backups (`archive-backup-silent-about-lost-objects`).

**Symptom.** With both targets emptied, a restore skipped old objects that the backup had. A new backup then lacked 69 of 125 deltas.
Both exited with 0 and printed "The archives hold the checkpoints".

**Cause.** Both omitted every checkpoint that `objects/archived.json` called archived, even those that the same file listed as lost.

**Fix.** They treat a checkpoint that the archives have lost like one that was never archived: its objects are copied, or named as missing. They take the ids from that file, and ask the
targets for the initial checkpoint and the file's anchors. If one is absent, or the file's list is full, they ask for every object. Comparing the targets' ids was rejected, since it misses a target that is an old copy.
The summary now says only which checkpoints need the archives.

**Tests.** In `tests/unit/replica/test_archiving.py`: `test_restore_copies_or_names_what_emptied_archives_have_lost` and `test_backup_names_every_delta_that_the_archives_have_lost`.

**Cost.** One look-up for each anchor, of which there are about as many as the bits of the newest id, and 15 s for a target that hangs. After a loss, one for each archived object.
A single lost object that no replica has noticed is still found only by `replica verify-archives` or the recheck.

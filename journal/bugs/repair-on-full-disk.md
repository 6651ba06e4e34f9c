# A repair on a full disk emptied the ledger

Found by an independent test of recovery. A single replica kept 0 of about 400 intact entries.

**Cause.** The damaged file was archived before its prefix had been copied.

**Fix.** The copy comes first. Without space for it, the replica [waits](repair-waits-for-space.md).

**Test.** `test_repair_that_fails_on_a_full_disk_keeps_the_intact_entries`.

The first version used two renames, and an independent test lost every entry by a crash between them. The archive is now a
hard link: `test_repair_that_stops_before_its_last_rename_keeps_the_entries`.

# Erased rows were back on disk after a power loss

**Found by** an independent test of the row store, on the unchanged commands. The replaced batch file, with all 100 erased rows, stayed until the next import.

**Cause.** The deletion of the file was not synced, and a start did not look for unused files.

**Fix.** `delete-rows` deletes and syncs before it prints, and a bank deletes unused files at its start. See [row-history.md](../row-history.md).

**Tests.** `test_start_deletes_the_erased_rows_that_a_crash_left`.

**Cost.** One more sync of a directory.

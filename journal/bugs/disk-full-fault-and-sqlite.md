# The disk_full fault never reached SQLite

**Found by** a review of the fault tests' documented limits.

**Symptom and cause.** Appends to `ledger.sqlite` succeeded during the fault, because they passed no failpoint.

**Fix.** Each append passes `ledger.before_write`, where the fault raises SQLite's error for a full disk.

**Test.** `test_full_ledger_disk.py`.

## A paused replica kept reporting a full disk

Only a later append cleared the error. The test passed with and without a probe write, so the probe was dropped at first. Then it
failed once in a full run of the suite: nothing more was appended, and the replica stayed `unavailable` for 240 s. A single
replica now clears the error once it can allocate an unnamed file of the largest entry's size.
`test_write_error_ends_with_the_fault_although_nothing_is_appended` fails in every run without that.

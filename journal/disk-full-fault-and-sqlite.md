# The disk_full fault never reached SQLite

**Found by** a review of the fault tests' documented limits.

**Symptom and cause.** Appends to `ledger.sqlite` succeeded during the fault, because they passed no failpoint.

**Fix.** Each append passes `ledger.before_write`, where the fault raises SQLite's error for a full disk.

**Test.** `test_full_ledger_disk.py`. It also tried a lead, that a paused single replica keeps reporting a full disk
once there is space. It passed with and without a probe write that clears the error, so the probe was dropped. Only a
later append clears the error, so a ring with nothing to append may still show it.

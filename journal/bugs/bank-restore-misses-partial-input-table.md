# A restore did not report lost options if another option was set

**Found by** a test of the recovery from a lost disk (O12).

**How it showed.** A bank was started on a new disk with `time_zone` alone. `bank restore` exited with 0, although the backup also had
`decimal_separator` and `timestamp_format`.

**Cause.** Any table that was not empty counted as intended, once the bank had accepted a file with it.

**Fix.** It counts as intended only if it sets every option that the backup sets. A restore after the intended removal of an option
therefore also exits with 1, after restoring every file.

**Test.** `test_restore_reports_lost_options_although_another_one_is_set` in `tests/unit/test_bank_backup.py`.

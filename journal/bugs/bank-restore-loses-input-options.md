# A restored bank scored without its input options

**Found by** an independent test of the recovery from a lost disk (O12).

**How it showed.** With the same model ID, 616 of 5,000 scores differed by over 0.1, and false positives rose from 1% to 12.5%.

**Cause.** `enrol install` writes a `bank.toml` without `[input]`, and neither the backup nor the list of files to keep had that table.

**Fix.** A backup, now of version 4, records the options of the accepted file. `bank restore` restores every file, then fails and prints them
if the configuration may have lost them. It does not write them: backups are restored in any order, and an old one may have obsolete options.

**Test.** `test_restore_fails_and_prints_input_options_that_were_lost` in `tests/unit/test_bank_backup.py`.

A bank that was started before the restore: [bank-local-model-of-misread-rows](bank-local-model-of-misread-rows.md).

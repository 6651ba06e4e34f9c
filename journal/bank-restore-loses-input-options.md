# A restored bank scored without its input options

**Found by** an independent test of the recovery from a lost disk (O12).

**How it showed.** With the same model ID, 616 of 5,000 scores differed by over 0.1, and false positives rose from 1% to 12.5%.

**Cause.** `enrol install` writes a `bank.toml` without `[input]`, and neither the backup nor the list of files to keep had that table.

**Fix.** A backup, now of version 4, records the options of the accepted file. `bank restore` restores every file, then fails and prints them
if the configuration may have lost them. It does not write them: backups are restored in any order, and an old one may have obsolete options.

**Test.** `test_restore_fails_and_prints_input_options_that_were_lost` in `tests/unit/test_bank_backup.py`.

A second independent test started the bank once before the restore. It kept the local model of the misread rows, with a recall of 0.63 to 0.68
instead of 1.00. On a new disk, the backup's model now replaces that one (`test_local_model_that_was_trained_without_the_lost_options_is_replaced`).
A third test showed that this must apply only to options that change values: with a lost `separator`, it replaced a correct, later model.
A list of such options missed `fraud_values`, so the three that never change a value are listed instead. Another option that happens to change
nothing still brings the older model back, probably until the restart that the error asks for.

**Open.** In an independent test of an earlier commit, that restart trained the local model again on the accepted copy with inverted labels.

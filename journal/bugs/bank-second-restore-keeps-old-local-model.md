# A second restore kept the older local model

**Found by** an independent test of backup and restore. After an older backup and then the newest, the bank scored with the older
one's local model and calibration rows, without a warning.

**Cause.** A restore never replaced an intact local model, because the running bank may have stored a newer one.

**Fix.** The file records when it was created, and the later one stays. A model of the accepted file stays in any case, so a clock
that steps back does not matter to a running bank. Files of 0.3.0 have no time: the highest generation of the spent budget decides,
then the highest attempt id, and then the backup that is restored last. Always replacing would fail when an earlier backup is
restored to repair a damaged one.

**Tests.** `test_later_local_model_is_restored_in_any_order` and
`test_restore_keeps_the_local_model_of_the_accepted_file_after_a_clock_step`, which guards the fix.

**Cost.** One optional field in `local-model.bin`.

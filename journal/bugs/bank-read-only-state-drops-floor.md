# An I/O error dropped the floor

Found by an independent test with a read-only state directory (`bank-read-only-state-drops-floor`). `bank predict` exited
with 0 and wrote the scores of the backbone alone.

**Cause.** Every `OSError` and `DataError` counted as a bank without rows. The search for a profile suppressed them too.

**Fix.** The backbone scores alone only for `NoCalibrationError`: no legitimate rows, no part to calibrate, or neither a data
file nor a local model. Any other error fails the command. The calibration cache is optional, so a failed write of it changes nothing.

**Tests.** `test_whole_model_scores_if_the_calibration_cannot_be_stored`, `test_io_error_for_the_local_model_fails_the_command` and
`test_backbone_scores_alone_without_rows_to_calibrate_on`.

**Cost.** A bank with an invalid data file and no local model now gets an error instead of scores without a floor.

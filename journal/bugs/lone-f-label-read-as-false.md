# A file whose only label was `F` marked its rows legitimate

**Found by** an independent test of input files.

**How it showed.** A list of 35 chargebacks lowered a bank's fraud count from 100 to 90, without a warning.

**Cause.** `F` was refused only beside another spelling.

**Fix.** A file of labels or of rows whose only label is `F` is refused, unless an option names `F` or `T`. The stored format records that a file of rows had `T`, so a later day without fraud is read.

**Cost.** A bank with T and F must set `legitimate_values` for a list of reversals, and if its first file of rows after the upgrade has no `T`.

**Test.** `test_lone_f_needs_an_option` and `test_rows_without_fraud_are_read_once_a_file_had_t` in `tests/unit/data/test_label_sources.py`.

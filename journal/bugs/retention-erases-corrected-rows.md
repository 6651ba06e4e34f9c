# A file with wrong dates erased stored rows for good

**Found by** an independent test of the row store, on the unchanged commands. With `retention_days`, a year that was ten too low erased 3,000 of 4,000 rows and
all 100 chargebacks, beyond `withdraw-batch`.

**Cause.** Expiry ran in the import's commit, and no hold looked at it.

**Fix.** A file that moves stored rows before the expiry is held. A new row that is too old is dropped without its key or its labels being erased, so a
corrected file applies. See [row-history.md](../row-history.md).

**Tests.** `test_correction_that_would_expire_rows_is_held`, `test_new_rows_with_wrong_dates_can_be_corrected_and_keep_their_labels`.

**Cost.** None.

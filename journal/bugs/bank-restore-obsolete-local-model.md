# A restore replaced a damaged local model with an obsolete one

**Found by** an independent test of the bank's backups (O12).

**How it showed.** The running bank scored with the local model of a file that had been replaced: recall 0.66 instead of 1.00.

**Cause.** A restore compared the two models only if the stored one was intact.

**Fix.** With an intact accepted copy, a model of other rows does not replace an absent or damaged one. The next scoring command trains it.

**Test.** `test_damaged_local_model_is_not_replaced_by_that_of_an_earlier_file` in `tests/unit/test_bank_backup.py`.

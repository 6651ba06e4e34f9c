# `predict` mixed two Parquet files

**Found by** an independent test of scoring, which renamed a new file over the input during `predict`. The scores were those of
neither file, or a valid file was called unreadable.

**Cause.** Each slice reopens the path. Only the cache and a bank's own jobs checked that the file had not changed.

**Fix.** The cache's check moved into `FileReader`, so it covers every full pass, and a CSV file that is overwritten in place.
An independent test showed that `schema infer` still mixed files, so its sampling has the same check.
An open descriptor would survive a rename, but not that. The cost: a CSV file that is replaced by a rename during `predict`
is now refused too, although its scores were the old file's.

**Test.** `test_file_replaced_during_a_pass_is_refused` in `tests/unit/test_data_silent_misreads.py`.

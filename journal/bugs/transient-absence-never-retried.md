# A bank never loaded a file that had been absent for a moment

**Found by** an independent test of replaced data files. After its volume was unmounted for 0.1 to 1.5 s during a load, a bank
trained on the old rows until the file was touched. A temporary file in a Parquet directory did the same.

**Cause.** "No such file" counted as an error in the content, and the next poll saw the status that had already been attempted.

**Fix.** Errors about which files are behind the path have their own type, after which the attempted status is forgotten.
A lasting absence is still logged once.

**Test.** `test_file_that_is_absent_only_during_a_load_is_loaded` in `tests/unit/test_bank_data_watcher.py`.

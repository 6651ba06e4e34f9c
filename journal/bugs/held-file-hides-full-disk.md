# With a held file and a full disk, a bank did not load its accepted rows

**Found by** an independent test with random faults, after a power loss had invalidated the cache. The bank exited with the advice to
confirm the held file, or ran without rows even after space was freed, and logged that it kept training.

**Cause.** The error of encoding the accepted copy was discarded, so the held file's error decided the exit and the retry.
A start without rows also counted as loaded, so the copy was not tried again.

**Fix.** While no rows are loaded, each attempt tries the copy, and its I/O error decides the exit and the retry.
The first version logged only that error, which hid why the file was held. The log now has both.

**Test.** `test_accepted_rows_without_a_cache_are_loaded_once_there_is_space` in `tests/unit/test_bank_data_watcher.py`.

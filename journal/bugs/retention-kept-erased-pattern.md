# With `retention_days`, erasing a pattern's rows never retracted it

**Found by** independent tests of the row store and of the ring.

**How it showed.** A bank withdrew the file with all 150 rows of a false pattern, and other banks kept alerting on it.

**Cause.** So that expiry retracts nothing, every absent row was ignored once `retention_days` was set.

**Fix.** A pattern's record stores the day of each fitted row. An absent row counts unless it is old enough to have expired. That also works without ids, where the store keeps no keys of expired rows.

**Cost.** 8 bytes for each fitted row, in an array that 0.5.0 ignores. Its own records have no days, so their rows are dated `label_delay_days` before the pattern.

**Test.** `test_erased_rows_retract_a_pattern` and the next two in `tests/unit/bank/test_bank_patterns.py`.

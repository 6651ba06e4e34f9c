# The same id in another format was another id

**Found by** an independent test of input files, and a review of the code.

**How it showed.** `delete-rows` erased 0 of 100 rows whose ids were Parquet UUIDs, timestamps or 256-bit decimals. Ids written as `3000000.0` or in upper case duplicated 90 rows, and brought back 10 erased ones.

**Cause.** The hashed text was whatever the format or polars printed.

**Fix.** `IdResolver` gives an id the key under which any of its spellings is stored, and holds a file whose ids only may be stored ones. [The design](../one-text-for-a-value.md) keeps every stored key.

**Cost.** Beside 2 million keys, a day of 5,500 new ids with one column takes up to 0.2 s more CPU time, or 0.6 s for times with a zone, on a loaded machine. `7` and `7.0` can no longer become two rows.

**Test.** `tests/unit/bank/test_id_keys.py`.

# Declaring ids gave absent rows a second privacy budget

**Found by** an independent test of the row store.

**How it showed.** After a lost disk, a bank declared `id_columns` and then imported 8,000 older rows. They trained a second expert.

**Cause.** The entry that maps the record to ids names only the stored rows, and replaced the entry whose time bound covered the others. It also forgot absent rows that a pattern or a count had used.

**Fix.** A replaced entry keeps its bound, also in a record that 0.5.0 has mapped. The mapping entry gets its own bound, with the share that absent rows may have spent.

**Cost.** If a fitted row is absent when ids are declared, every transaction up to then counts as spent. 0.5.0 reads a bound with a smaller share as a whole one.

**Test.** `test_declaring_ids_after_a_lost_record_keeps_absent_rows_spent` and the next in `tests/unit/bank/test_bank_patterns.py`.

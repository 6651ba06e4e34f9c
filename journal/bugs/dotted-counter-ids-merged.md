# The id `DAY.1000` overwrote the row `DAY.1`

**Found by** an independent test of the lookup of other id spellings, before its release.

**How it showed.** 3,000 ids in two files gave 2,799 rows, and deleting one id erased two.

**Cause.** The lookup took trailing zeros for a decimal's padding once a fraction had four digits. A counter reaches that.

**Fix.** That needs nine digits. With fewer, the ids stay two, and the file is held.

**Cost.** A decimal id whose scale changes between values under nine is held, and must be written as stored.

**Test.** `test_deletion_of_a_counter_value_spares_its_multiples_of_ten` in `tests/unit/bank/test_id_keys.py`.

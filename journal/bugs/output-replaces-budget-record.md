# `--output` could replace a budget record in a bank's backup

**Found by** an independent test of the bank's client, which saw it once with `predict`.

**Cause.** Budget records and profiles were protected by their directories, which a backup does not have.

**Fix.** They are protected by their names too.

**Test.** `test_small_state_file_is_not_replaced` in `tests/unit/test_protected_outputs.py`.

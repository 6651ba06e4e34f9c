# Retention erased every row before it matured

**Found by** an independent test of daily operation. With `retention_days = 90` and the default label delay, a bank lost its legitimate rows, local model and floor after three months, and `doctor` passed.

**Cause.** Nothing related the two keys.

**Fix.** `bank.toml` is refused unless `retention_days` exceeds `label_delay_days`. If the difference leaves too few rows, `doctor` reports `rows_unsettled` and scoring warns.

**Test.** `test_retention_under_which_no_row_matures_is_refused`.

**Cost.** A bank that labels every row and keeps at most 90 days must lower `label_delay_days`, which has no effect on labelled rows. The error says so.

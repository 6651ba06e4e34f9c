# A column with 90 to 95% zeros was not refused

**Found by** an independent test of scoring against its documentation, which says 90%.

**Cause.** The rule was written twice. The check of zeros had its own limit of 95%, before the shared one.

**Fix.** It uses the shared rule. On 2,000 rows with 92% zeros, refusals rose from 90 to 140 of 140 on Sparkov, and
from 130 to 200 of 260 on Handbook, whose other columns are usually zero. Such a sparse column now gets a warning
if it has no value at all where 20 are expected: 41 of those 60 files.

**Tests.** `test_mostly_zero_column_is_refused` and `test_sparse_column_that_lost_every_value_is_a_warning`.

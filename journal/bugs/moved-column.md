# A column that moved by 10 standard deviations got no warning

**Found by** an independent test of scoring.

**Cause.** Only values over 3 times past the training range counted as outside it.

**Fix.** From 200 values, a warning reports a column if over 60% of its values exceed the training shares of their
bins, or are newly clipped by the schema. The second rule resolves columns that are narrower than a bin, and needs
the profile's new `max_clipped_shares`. It never refuses, since a new fraud pattern moves as far.

On 2,000 rows, reports rose from 36 to 260 of 260 on Handbook, and from 49 to 125 of 140 on Sparkov.

**Cost.** Fraud with a constant trigger is warned about. So are 19 of 500 samples of Handbook's training rows: at the
start of the history its 30-day counts really are lower.

**Test.** `test_column_that_moved_by_ten_standard_deviations_is_a_warning`.

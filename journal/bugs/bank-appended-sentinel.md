# An appended sentinel disabled the check for it

**Found by** an independent test of data replacement. 250 rows with an amount of -999 were appended to 40,000, and were loaded.
Scoring then accepted a file with -999 as every amount.

**Cause.** The added rows were checked for units only, and they were under 1% of the whole file. A sentinel in the profile was
exempt at any share, as a price of 999 is.

**Fix.** The added rows are checked for sentinels too. One row is below any threshold and still enters the profile, so a known
placeholder (-998 or less, and not round) now follows the rule for an empty column. Positive values stay exempt, since they may be prices.

**Tests.** `test_added_rows_with_a_sentinel_are_held` and `test_column_full_of_a_sentinel_is_refused_if_that_was_rare_in_training`.
None of 320 clean replacements of the 40 Sparkov and Handbook banks was held.

Emptied and recoded columns in the added rows have [their own entry](added-rows-emptied-column.md).

# Split payments among the added rows hid edited ones

**Found by** an independent test of the privacy budget on real processes. Beside 160 added split payments, all 100 rows with a
corrected amount trained a second expert. Unit tests showed two more cases: 5 edited rows with 2 to 4 features, and 5 of the 10
ways to recompute two of five coarse columns. With 20% of the numbers missing and then filled, 503 of 10,000 Handbook rows were missed.

**Cause.** Collisions among the new rows counted against a projection, in the sign test and in the test of whether it identifies
rows. With up to 4 features the only large subset was the whole row. The rotated subsets missed some combinations of columns.

**Fix.** Spent rows that left the file get three more comparisons, which do not count pairs within one set of rows.

| Comparison | Estimate of chance matches |
|---|---|
| All features but those of one source column | The product of the columns' frequencies: at most 1% of the new rows |
| The features that the spent row had a value in | The same |
| Each exact projection | The match rate of the spent rows that stayed in the file |

Every subset of a size is now compared if there are at most 70.

**Wrong guess.** At first the last comparison ran at all three precisions and required 4 times the rate. It took up to 2.3% of
the added rows of a clean rolling window as spent, and 2.5% after the old fraud was removed. Exact values and 50 times give 0.06
and 0.3% (three banks each of Sparkov and Handbook); before the fix both were 0.

**Still open.** An edit of several columns beside many near-duplicates, if no other spent row stays in the file. A row beside its
unedited original cannot be told from a split payment of it.

**Tests.** `test_rows_whose_missing_values_are_filled_get_no_new_budget`,
`test_split_payments_among_old_and_added_rows_do_not_hide_edited_ones`, whose last case is an expected failure,
`test_few_edited_rows_of_a_narrow_schema_get_no_new_budget` and `test_any_two_of_five_coarse_columns_may_be_recomputed`.

**Cost.** Those added rows, and three more passes over the projections if spent rows left the file.

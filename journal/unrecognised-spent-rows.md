# Spent rows that no record can recognise (open)

Known from [privacy-budget.md](privacy-budget.md). Two causes had a fix:
[duplicates](bank-duplicate-rows-double-spend.md) and [wide schemas](bank-wide-schema-double-spend.md). In the cases below, one
input arises both from spent rows and from new ones, so any rule either spends a budget twice or denies new rows theirs.

| Case | The same input arises from |
|---|---|
| Nearly all columns are recomputed | A rolling window that has moved on. The test draws both from one distribution. |
| A jittered or interpolated copy of a fraud row | Another transaction of the same fraud pattern |
| Removed rows return after the record was lost | New rows. The ledger holds only a digest of each expert. |
| Bank and ledger are both restored to before the first submission | A member that first starts after a recovery: an empty record, a later epoch and no submission |
| A new `simulate` directory | The first run on that file. Nothing is shared between consortia. |

[The search for similar rows](bank-four-recomputed-columns-double-spend.md) no longer depends on which columns were edited. It
still misses a row whose unchanged columns are unique, but hold no more information than the best chance agreement of an unrelated
row. With a random 30% of the cells recomputed, that is up to 9 of 12,000 rows; those inspected had 17 to 29 bits left. Letting such
a spent row claim four new rows was tried, and missed more rows overall.

An identifier column would close the first case, and an encrypted copy of the record on the replicas the third. Both are new
features, and the second gives the replicas data that is derived from every row.

**Tests.** `test_rows_with_every_column_recomputed_get_no_new_budget`,
`test_rows_that_are_no_more_similar_than_unrelated_ones_get_no_new_budget` and
`test_spent_rows_get_no_new_budget_after_their_record_is_lost` are expected failures.

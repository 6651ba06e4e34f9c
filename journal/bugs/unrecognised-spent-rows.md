# Spent rows that no record can recognise (open)

Known from [privacy-budget.md](../privacy-budget.md). Two causes had a fix:
[duplicates](bank-duplicate-rows-double-spend.md) and [wide schemas](bank-wide-schema-double-spend.md). In the cases below, one
input arises both from spent rows and from new ones, so any rule either spends a budget twice or denies new rows theirs.

| Case | The same input arises from |
|---|---|
| Nearly all columns are recomputed | A rolling window that has moved on. The test draws both from one distribution. |
| A jittered or interpolated copy of a fraud row | Another transaction of the same fraud pattern |
| Removed rows return after the record was lost | New rows. The ledger holds only a digest of each expert. |
| Bank and ledger are both restored to before the first submission | A member that first starts after a recovery: an empty record, a later epoch and no submission |
| A new `simulate` directory | The first run on that file. Nothing is shared between consortia. |

For under 20 rows that are edited in several columns, more subsets would recognise more, but not all: 16 columns have 1,820
subsets without 4 of them, against the 16 that are compared, and each adds chance matches. That was not tried.

An identifier column would close the first case, and an encrypted copy of the record on the replicas the third. Both are new
features, and the second gives the replicas data that is derived from every row.

**Tests.** `test_rows_with_every_column_recomputed_get_no_new_budget` and
`test_spent_rows_get_no_new_budget_after_their_record_is_lost` are expected failures.

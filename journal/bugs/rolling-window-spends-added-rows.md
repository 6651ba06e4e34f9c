# A short rolling window used up the added rows' budget

**Found by** an independent test of the privacy budget. 7 days of Handbook, moved by 4, trained no expert on 3,555 new rows.

**Cause.** The retained rows measure how often a removed row matches a new one by chance. They had other weekdays than the new rows, so they
never matched in a subset with the weekday, and every chance match of a removed row counted as an edit.

**Fix.** That comparison omits a column if a removed row's value is, on average, in 2% of the new rows, and in twice as many as a retained row's.

Added rows taken as spent, summed over three banks that were not used for tuning:

| Window, in days | Sparkov before | After | Handbook before | After |
|---|---:|---:|---:|---:|
| 7, moved by 4 | 1,293 of 1,414 | 0 | 4,465 of 6,821 | 0 |
| 7, moved by 2 | 625 of 659 | **86** | 2,253 of 3,414 | 0 |
| 30, moved by 15, with month and day columns | 2,580 of 6,016 | 0 | 22,542 of 26,893 | 0 |

Omitting columns could hide edits. None was missed with 2 to 4 columns recomputed in the rows of one weekday, of one segment, of one
segment beside split payments, or within a rolling window. The cause of the remaining 86 was not examined.

**Test.** `test_added_rows_with_the_weekdays_of_the_removed_rows_keep_their_budget`.

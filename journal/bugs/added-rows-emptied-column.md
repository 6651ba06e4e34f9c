# An emptied or recoded column in the added rows alone was loaded (partly open)

**Found by** an independent test of [data replacement](bank-appended-sentinel.md). The old rows hide the defect from the check of the whole
file, and the added rows were not checked for it, since valid rows can look the same.

**Fix.** Added rows are held if 90% are missing or 0 in a column that never was. A weekend flag or a new customer's history was empty
before, so it does not count. The file must also have grown by 200 rows and by half of the added ones, so edited rows cannot reach 90%.

55 banks of Handbook, Sparkov, Xente and Give Me Some Credit accepted up to 9,200 rows. Files held:

| Replacement | Before | Without edited rows, by fingerprints | By growth (built) |
|---|---:|---:|---:|
| 500 rows appended, a rolling window, or 300 earlier rows added | 0 of 165 | 0 | 0 |
| 500 rows of another bank appended | 4 of 55 | 4 | 4 |
| One, three or all numeric columns erased in 300 old rows | 0 of 165 | **9** | 0 |
| A random numeric column missing in 500 appended rows | 0 of 55 | 52 | 52 |
| The same with zeros | 0 of 55 | 30 | 30 |
| Missing in the added rows of a rolling window | 0 of 55 | 52 | **0** |

**Still open.** Rolling windows, columns that had empty values before, and recoded columns. The scoring check of codes reported a gross finding
in none of 638 valid batches of a bank's own rows. But it did in all four categorical columns of Xente when another segment's rows were appended.

**Tests.** `test_added_rows_with_an_emptied_column_are_held` and `test_valid_rows_with_an_empty_column_are_loaded`.
`test_recoded_added_rows_and_emptied_ones_in_a_rolling_window_are_held` is an expected failure.

# Four recomputed columns gave spent rows a second budget (partly open)

**Found by** an independent test of the privacy budget on real processes. With 20,000 Handbook rows added, the second expert
trained on 20,030 after the amount and its averages were restated in 100 rows, and on 21,000 after six counts were in 1,000.

**Cause.** Every comparison chose its columns in advance: 15 of the 6,435 subsets of 8 columns, all but one column, or those
without a placeholder. Each earlier fix added one more such choice.

**Attempt, reverted.** `bank/row_pairs.py`, in the history, finds each spent row's most similar new row among its neighbours in 128 random sort orders. A pair's score
is the information in its equal columns, less that needed to select the edited ones. Samples of the retained and of the new rows are
paired in the same way, as controls. A pair counts if its score, or its set of equal columns, is far more frequent than in a control.
This replaces `mask_filled_rows` and the fixed subsets of `mask_replacements`. `mask_matches` stays for rounded values, and
`mask_single_column_edits` for edits beside split payments. Stored records are unchanged.

| Option | Result, with 12,000 spent and 12,000 added rows of bank b02 |
|---|---|
| Scores alone | Missed 100 of 100 Handbook rows when the other spent rows left, and 80 of 100 Sparkov rows that the old code found. Payments of one customer score as high. |
| Only the rows that left the file | Leaves edited copies beside their originals to the fixed subsets, which missed 100 of 100 on Handbook. |
| A weakly paired row claims up to four new rows | Up to 3 fewer misses in some cases, but 199 instead of 49, and 165 instead of 8, in two others. |
| Paired rows leave `mask_matches` | Far fewer added rows are lost after large edits (252 instead of 7,838), but more edited rows are missed (72 instead of 0, in another case). Rejected, because a second budget is the worse error. |
| **Scores and common subsets, beside `mask_matches`** | Below |

**Result** on b00, b01 and b03, which were not used for tuning. Each cell is the sum over them of edited rows missed / added rows
taken as spent. Sparkov has 25,519 spent and as many added rows, Handbook 36,000.

| Edit | Sparkov before | After | Handbook before | After |
|---|---:|---:|---:|---:|
| None | 0 / 1 | 0 / 1 | 0 / 0 | 0 / 0 |
| The older half removed | 0 / 1 | 0 / 1 | 0 / 0 | 0 / 0 |
| Fraud rows removed | 0 / 13 | 0 / 1 | 0 / 72 | 0 / 1 |
| Four columns of the fraud rows | 0 / 450 | 0 / 438 | 110 / 114 | 0 / 28 |
| Six columns of 100 rows | 0 / 109 | 0 / 109 | 300 / 0 | 0 / 0 |
| Four columns of 100 rows, the others removed | 0 / 452 | 0 / 466 | 200 / 28 | 0 / 28 |
| Four columns of 100 copies | 0 / 450 | 0 / 464 | 200 / 28 | 0 / 29 |
| Four columns of all rows | 0 / 630 | 0 / 630 | 0 / 7,442 | 0 / 7,449 |
| A random 30% of the cells | 570 / 1,785 | 18 / 1,811 | 745 / 9,456 | 8 / 9,472 |

With it, the find's script trained on 20,000 rows in both modes.

**Cost** with 200,000 spent and 100,000 added rows, on one core of a shared machine. Seconds are the range of three alternating runs on
each set, of which the last traced memory. Megabytes are the peak that the comparison allocates.

| Change | Seconds before | After | MB before | After |
|---|---:|---:|---:|---:|
| Rows added | 1.8 to 2.4 | 21 to 35 | 32 | 146 |
| Half removed, and 100 edited | 6.5 to 13 | 63 to 94 | 38 | 168 |
| Placeholders in 30% of the cells filled | 30 to 41 | 61 to 72 | 75 | 216 |

In the last, misses fell from 8,477 to 23 on Sparkov and from 467 to 0 on Handbook.

**Why it was reverted.** An independent test found three regressions in plain use, with no column recomputed:

| Case | Before | With the search |
|---|---:|---:|
| 700,000 rows appended to 2,000,000 | An expert in 78 s, 1.4 GB | None within the 600 s of `simulate`, 3.0 GB |
| A rolling window with month and day columns: of 10,000 new rows, trained | 10,000 | 5,307 |
| A rolling window with 50 filled rows: spent twice | 0 | 50 |

**Fix.** The comparison of removed with retained rows also uses 128 random subsets of 8 columns and 128 of 6. Above 195,000 spent and
added rows their number falls in proportion, to 9 each at 2.7 million. 100 rows a bank were edited, at three Handbook banks that were
not used for tuning. Edited rows missed / added rows taken as spent:

| Recomputed | Edited | Before | After |
|---|---:|---:|---:|
| The amount and its three averages | 300 | 100 / 93 | 0 / 93 |
| Five random columns | 900 | 100 / 565 | 0 / 565 |
| Six random columns | 1,200 | 500 / 335 | 0 / 337 |
| The customer's six columns | 300 | 300 / 0 | 0 / 0 |
| The six counts | 300 | 100 / 10 | **100** / 10 |

Sparkov missed none in either version. Appending rows does not run this comparison. With 12,000 spent rows, half of them removed,
all comparisons take about 1.1 s instead of 0.5. With 700,000 of 2 million rows of 26 columns replaced, this one took 122 s instead of 104 (one run each).

**Still open.** Edits that leave no identifying subset among those drawn.

**Tests.** `test_rows_with_six_recomputed_columns_get_no_new_budget`. `tests/known_issues/test_spent_rows.py` has the expected failure.

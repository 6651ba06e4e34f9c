# Filling a text placeholder gave spent rows a second budget (partly open)

**Found by** an independent test of [the fix for emptied cells](bank-emptied-cells-spend-again.md). After 0 and "unknown" in 30% of
the cells of 16,000 Sparkov rows were filled and 9,000 rows added, the second expert trained on 9,405.

**Cause.** Only numbers in the old rows could be placeholders, and one unrecognised placeholder hid the whole row.

**Attempt, reverted.** [The search for similar rows](bank-four-recomputed-columns-double-spend.md) replaces that comparison. A placeholder may be
in any column and in either version. One that is not recognised only lowers the pair's score.

**Wrong guesses.** Among 10 removed rows every value has a share above 1%, so all were placeholders and 10 added rows counted as
spent. The change must now be significant. Filling 70% of 100 columns tripled the share of every real value, so the frequent ones were
placeholders too, and 1,231 of 10,000 rows were missed (2,864 before the fix). Each placeholder now leaves the shares before the next
is sought, and none is missed.

**Result**, measured as in that entry, which also has the cost: edited rows missed / added rows taken as spent.

| In 30% of the cells | Sparkov before | After | Handbook before | After |
|---|---:|---:|---:|---:|
| Placeholders filled | 1,872 / 317 | 0 / 230 | 503 / 8,082 | 1 / 8,047 |
| The same, while added rows hold them | 754 / 19,394 | 9 / 17,838 | 1,038 / 23,355 | 16 / 21,777 |
| Filled, and the older half removed | 1,297 / 220 | 3 / 211 | 819 / 176 | 10 / 94 |
| Values replaced by placeholders | 1,173 / 1,135 | 1 / 1,136 | 817 / 6,216 | 1 / 6,203 |
| Missing values filled | 5 / 235 | 0 / 170 | 8 / 1,136 | 2 / 1,054 |

**Fix.** A level that became rare now counts as a placeholder too, in a second pass, so no match of the first is lost.
Edited rows missed / added rows taken as spent, of 36,000 each, at three Sparkov banks that were not used for tuning:

| 0 and "unknown" in 30% of the cells are filled | Before | After |
|---|---:|---:|
| In all rows | 2,359 / 284 | 8 / 285 |
| In 300 rows a bank | 55 / 284 | 0 / 284 |
| In 50 rows a bank, and the older half is removed | 103 / 0 | **103** / 0 |

**Still open.** In the last case the placeholders are under 1% of the rows that left the file. Handbook, which has no text, still misses
645 of 33,363 (733 before).

**Tests.** `test_rows_whose_text_placeholders_are_filled_get_no_new_budget`, and the expected failure
`test_few_filled_rows_in_a_rolling_window_get_no_new_budget`.

# Filling a text placeholder gave spent rows a second budget (open)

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

**Test.** The expected failure `test_rows_whose_text_placeholders_are_filled_get_no_new_budget`.

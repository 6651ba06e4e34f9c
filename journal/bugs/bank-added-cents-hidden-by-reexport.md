# Exporting the old rows again hid added rows in cents

**Found by** an independent test of data replacement. With 2,600 added rows in cents, the file was loaded if one column of the old
rows was recomputed, or if the file became Parquet.

**Cause.** A row counted as added unless its parsed values and their types were unchanged, so every row did.

**Fix.** The hash is of float32 numbers and of encoded categories and times. If old rows left the file, the added rows are checked
once more without those that match their [fingerprints](../privacy-budget.md), in up to 16 features. The first check stays, since old rows
may be the ones that changed their unit. A hash of encoded numbers would not do, because encoding clips them.

| Replacements of 40 Sparkov and Handbook banks | Held |
|---|---:|
| Clean: 1, 10 or 50% appended, a rolling window, one column recomputed, every float rounded | 0 of 320 |
| 10% appended in cents: as Parquet, with a recomputed column, with rounded floats | 120 of 120 |

**Limit.** A bank without its accepted copy, as after a restore, checks only the whole file.

**Test.** `test_added_cents_are_held_after_another_export_of_the_old_rows`.

**Cost.** The new file is parsed once or twice more, and a rolling window or a recomputed column takes one comparison of fingerprints.

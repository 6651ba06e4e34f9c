# What a file stated, and what counts

**Problem.** Independent tests of 0.5.0 found over 20 bugs in the [row store](row-store.md), and no crash among them lost an import. A batch's revision stood for
"last read" and "last changed" at once. The rules were written three times: at the import, at the load and in the holds. A restore chose between records by guesses.

**Design.**

- A batch's import time is its identity and its position. The time of its last reading, and the revision of its last change, are separate fields. An erasure changes none of them.
- The index and the repeats of a batch together are what its file stated. `decide_events` derives from that, and from the earlier batches, which rows are stored and which
  replaced labels return. It runs at the import, and again for the later batches after a withdrawal, a repair, a confirmation or a restore.
- `resolve_rows` turns the stored events into rows. An import is applied first, without a commit. Its counts, holds, notices and claim come from the rows before and after.
- A restore is a union of readings, withdrawals, deletions and erased keys.

| Question | Options | Choice |
|---|---|---|
| When is a returning label judged? | At each load: nothing derived is stored, but each load would read the repeats of every cumulative export. Only at the import: a restore or a repair leaves wrong decisions. | At the import, and again when the earlier batches change. The first option was not built. |
| A new format? | A migration and a command that converts back, or a format that 0.5.0 reads. | The latter, so there is no migration. New fields are beside the manifest's header, verdicts in the index's Parquet metadata, and erased keys in a file of their own. |
| Values of added columns | Writing them into the first batch, as before, keeps them visible to 0.5.0, but needs a second copy to undo. | They stay in their own batch, and are resolved at the load. |
| "The replacing file restated the overlap" | Any id of it: a list that shares one chargeback undoes its reversals, as in 0.5.0. Every id: an export of all labels that lags the rows by a day never reverses one. | Over half of the ids whose label is older than that file. |
| A first reversal in a sliding window of labels | The first rule ignored it, since the row's provisional 0 was "a label that the id had". The author of the model pointed that out. Not counting younger labels as overlap would let a weekly list undo a reversal. | It applies if the file has a label that is at least as new as the chargeback. |
| A label that returns in a file of rows | The first rule let Monday's export, sent again, undo Tuesday's chargeback. | The file must also have no replaced values, and some rows that the replacing file added. |
| The key of a row that is too old on arrival | Keeping it would make a wrong year permanent. | It is not kept. |
| Corrected options for the same table in another format | It would need a hash of the raw text of every column at each import. | Not done. Such a file is a new batch. |

**A mistake that the model found.** The first version ordered added values by a helper column with an empty name, which polars renames. Values were then assigned to the wrong rows.

**What a tester found in the first version.** Unread columns were hashed as written, so `12,5` and 12.5 made a Parquet copy a second chargeback. They are now normalized.
A restore trusted decisions that the backup had made beside a damaged batch. Backfills that 0.5.0 had merged into a batch were applied again after a restore, so their digests are now kept.

**0.5.0 and this release on one store.** This release wrote a store with repeats, ignored labels, a withdrawn deletion and expired rows. 0.5.0 read the same rows from it, and then
withdrew, labelled, deleted and restored. This release read the same rows again. When 0.5.0 writes the manifest, it drops the new fields, and their defaults apply. It reads by its
own rules, so it does not see a label that a file of rows brought back, or added values from a later file.

**Cost** beside 2M rows in 182 batches: four alternating runs on four cores, on a machine with a load average of about 200. The times are therefore about 2.5 times those of an idle one.

| Command | 0.5.0 | Now | Peak memory |
|---|---|---|---|
| Import of a day | 4.1 to 5.3 s | 5.1 to 6.9 s | 390 to 480 MiB |
| 20 labels that replace a 0 | 3.4 to 4.0 s | 4.9 to 6.0 s | 350 to 680 MiB |
| A redelivered day | 2.4 to 3.3 s | 4.0 to 5.1 s | 160 to 340 MiB |

A redelivery now loads the index, to count what it ignores. The labels took 5.2 to 10.4 s until `resolve_rows` was limited to the ids with several events.
In one run each, a cumulative export of 500,000 rows took 20 s against 17, and withdrawing a day that it repeats took 10 s against 14.

**10,000 sequences.** In the first full run of the stateful test, 60 of the seeds 0 to 9,999 failed. 57 of them pass now. After the fixes, the seeds 0 to 4,999 were run again, and all passed.

| Cause | Wrong side | Seeds, for example |
|---|---|---|
| [A repair kept wrong ages](bugs/repair-keeps-wrong-ages.md) | Store, fixed | 1196, 1761, 1937 |
| [A repair lost repeats](bugs/repair-loses-repeats.md) | Store, fixed | 3335, 4824 |
| [A restored deletion erased later repeats](bugs/restored-deletion-erases-repeats.md) | Store, fixed | 8384, 9953 |
| A file is decided again without its erased overlap | Store, a known issue | Only 5189, 5963 and 9904 |
| A file's single newest row follows a gap, and so ages no other row. This was the largest group. | Model. The manual now has the exact rule. | 436, 508, 646 |
| A future date counts as its file's newest past date | Model, which now accepts either age | 3029, 6436 |
| Opposite options read two files as one content, or a file has no label to invert | Model | 504, 3303 |
| `--force` stores expired rows once they are within `retention_days` again | Model | 3873 |
| An expiry left half of the rows in the future, which the model noticed only after the command | Model | 3512 |

The erased overlap has no exact fix, since the erasure removes the evidence. Keeping a file's earlier decision is wrong in seed 9904, and deciding again is wrong in 5963.

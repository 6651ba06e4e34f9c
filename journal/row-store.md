# The row store

**Problem.** A row's values were its identity. An edit could spend its privacy budget twice, which 300 lines of statistical matching only made less likely
([privacy-budget.md](privacy-budget.md)). A late label reached no expert, and one more day meant seven reads of the whole file.

**Design.** Immutable batches, each an index and a file of typed values, under one manifest that is replaced atomically. Readers take no lock.

| Question | Options | Choice |
|---|---|---|
| What is a redelivery? | The file's digest alone misses an overlapping export, whose stale rows then undo corrections. | Values or a label that an earlier file of rows had for the id are ignored, each by itself. Returning to earlier values needs `--force`. Files of labels are compared whole, since a second chargeback after a reversal is legitimate. |
| A label that returns in an overlapping file of labels | Applying it let a cumulative list of chargebacks undo every reversal. Ignoring it always would lose a reversal in daily exports of all labels (0, 1, 0). | Ignored if the file restates current labels, and the reversal came without any of those ids. A second chargeback in such a list needs `--force`. |
| A 0 in a row after a chargeback | The later file used to win, so a chargeback that preceded its row was lost to a provisional 0. | An id's first label in a file of rows replaces no label if it is 0. |
| Where is that applied? | At import only: a restore that merges two histories lets a re-imported file undo the backup's labels. At read only: a cumulative export is stored again each day. | Both. |
| Rows that a later file repeats, when their batch is withdrawn | At first they were lost. A list of their hashes would take 8 bytes for each row of each cumulative export, and positions change when rows are erased. | Each pair of an id and values gets a number, consecutive within a file. A batch lists the numbers that it repeats, delta-encoded. A withdrawal, or a restore that meets one, replays the later batches without the withdrawn one. |
| The key of the id hash | The private seed can be replaced by a restore, or lost with a key rotation, and every row would get a new budget. | Derived from the kit's end-layer seed. |
| The held-out side | From the id: a migration must then match old rows. | The hash that a file without ids would give, stored at the first import. No migration code is needed. |
| The local model's fold | From the id: copies of a row under two ids would leak between folds. | Still from the values. The model and its calibration rows are stored together, so no edit can separate them. |
| Experts without ids | None after the first: ends them for every bank that only appends. | Added rows train while every spent hash is present. The same test decides the migration to ids. |
| A lost budget record | Charging the stored rows was enough for one file. With daily files, the bank notices after the first, and spends the others again. | Also charge every transaction that is dated before the loss was noticed. A replayed history then trains no further expert. |
| Added rows without ids | Old rows with a recomputed column hide a defect in the added ones. | Pair rows by unique values to find the unedited columns: 50 lines, on which no budget depends. |

`retention_days` is off by default because the store may have the only copy of a row.

**False holds.** Of 360 daily files of three Sparkov banks (120 each, about 25 to 470 rows a day), none was held.

**Cost for a bank without ids,** 2M rows of 26 features from Parquet, one run each on a busy machine: the peak resident memory of the first load rose from 847 to 1,199 MiB,
and from 817 to 896 MiB afterwards. The index is in memory during an import and a load.

**One more day** beside 2M rows (`benchmarks/daily_import.py`, four cores, nine imports each). The goal was 2 s. The first version took a median of 3.6 s
(3.5 to 4.6), mostly because it loaded torch. Without torch, and with fewer queries for each batch, it takes 2.3 s (1.8 to 3.8); those two changes were not timed separately. A redelivery, which
parses nothing, takes 1.2 s. In a profile, the rest was about equally the verification and reading of all batches, parsing, and the checks. Those runs compiled the source at each start. With
cached bytecode, as after `pip install`, the same code takes 1.87 s (1.75 to 2.07). Verifying the batches on a thread pool, beside the added column of version numbers, gives 1.82 s (1.64 to 2.00), which is
within the noise; a file of labels went from 1.65 to 1.34 s. Not tried: one merged index, and
encoding each batch by itself, which would shorten the bank's 7 s reload.

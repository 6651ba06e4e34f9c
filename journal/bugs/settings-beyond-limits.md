# `init` accepted settings with which no turn succeeds

**Found by** an independent review of the code (`review-frame-exceeds-message-limit`), with leads on
`micro_batch_count` and `rollback_horizon`.

**How it showed.** With `batch_row_count = 24000`, every honest turn was refused as `oversized`. A charter cannot change.

**Cause.** Each setting had its own range, and none was compared with the limits of the transport or the ledger.

| Setting | Limit | Evidence | Fix |
|---|---|---|---|
| `batch_row_count`, `micro_batch_count`, the cut's widths and encoding, `repair_row_fraction` | A message of 16 MiB | Reproduced | Refused by name |
| `micro_batch_count`, `pipeline_depth`, `lookahead_step_count` | 64 unsent frames | With 128 micro-batches, the turn was refused with "the bank reads no replies" | The limit is at least the plan's steps in flight, which also repairs existing charters |
| `rollback_horizon`, `window_size` | A snapshot in one message | Computed: a checkpoint took 789 bytes, and a long name adds 400 | At most 10,240 checkpoints |
| The sizes of committee and panels, `malicious_fraction` | An entry of 2 MiB | Computed: an honest verdict took 1,853 bytes, and a padded one takes up to 12,000 | Refused by name, for the founders' number of banks |
| Vetting's limits | Rounded to three decimals, and positive | At 1e-9, the leader raised a validation error | At least 0.001 |

The server's own limit on a frame's rows is 1.5 times the batch. Using it would have refused default settings, at
18.9 MB for 4,096 rows of width 768, so the check counts the rows that repair really adds.

The rest was checked with 132 in-process runs of 4 banks and 3 laps. Each set one number of `[rules]`, `[model]`,
`[training]` or `[vetting]` to its minimum, or to its maximum, else to 100,000 or 1e6. Sizes that only cost memory or
time were not raised. Besides the last row, only learning rates and a weight decay of 1e6 failed, by diverging. No bound
on those holds for every model and data set, so they are not checked.

**Tests.** `tests/unit/test_settings_limits.py`, `tests/integration/test_many_micro_batches.py`.

**Cost.** `init` and `simulate` refuse a `rollback_horizon` above about 5,100, which worked in a short run. Stored
charters load as before.

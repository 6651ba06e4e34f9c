# A resumed simulation undid `set-laps`

**Found by** an independent test of `simulate` (R8, B7).

**How it showed.** After `set-laps 0`, an interruption and `--flag-bank`, the exports held 6 of 28 honest turns. A lower count was undone too,
and after a higher one the advised `--laps` trained nothing.

**Cause.** The stored options ignored the ledger's lap count, and the monitor took no limit for a count of 0.

**Fix.** The last limit in `ledger.jsonl` is the stored one. That file is now written after each command. A run without a limit keeps every planned lap.
A count that is set while the command starts stays too; telling that by time alone
ignored a higher `--laps` after the clock stepped back. After a higher `set-laps`, the original `--laps` is refused with both counts, as it is after any extension.

**Tests.** `test_resume_keeps_a_lap_count_that_an_operator_lowered` and `test_resume_of_a_run_without_a_lap_limit_retrains_every_lap`.

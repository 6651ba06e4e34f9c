# `simulate` repeated a suspension that the operator had ended

**Found by** an independent test of the operator's tools (M5). It followed from [an earlier fix](simulate-lost-flag.md).

**How it showed.** A recovery lost both `member suspend` and `member resume`. The resumed run suspended the bank again, which then had
3 turns in the final model against the others' 30. With two such banks of three, the second suspension was refused at every start.
The failed start also lowered the run's lap count from 30 to 3.

**Cause.** Each lost command was judged without the later ones. `ledger.jsonl`, the only record of the lost lap count, was replaced before
`extension.json` was written.

**Fix.** A lost command that a later one supersedes is skipped, by the rule that already deletes stored commands. The extension is stored first.

**Tests.** `test_lost_suspension_that_had_ended_is_not_repeated` and `test_failed_start_after_a_recovery_keeps_the_lap_count`.

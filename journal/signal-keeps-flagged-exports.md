# A terminated simulation kept its flagged exports

**Found by** an independent test of `simulate` (B19).

**How it showed.** After SIGTERM or SIGHUP during the retraining, `predict` still scored with the flagged release, and `ledger.jsonl` lacked the flag.

**Cause and fix.** Both were updated only in a `finally` block. The monitor now updates them as soon as it has read a flag or a command.

**Test.** `test_flag_deletes_the_withdrawn_exports_before_the_command_ends`.

# A terminated simulation kept its flagged exports

**Found by** an independent test of `simulate` (B19).

**How it showed.** After SIGTERM or SIGHUP during the retraining, `predict` still scored with the flagged release, and `ledger.jsonl` lacked the flag.

**Cause and fix.** Both were updated only in a `finally` block. The monitor now updates them before it shows a flag or a command. An independent test of the first
version found that it showed the flag first, and that deleting the whole `model/` directory took a user's files. Only the export is deleted now.

**Test.** `test_flag_deletes_the_withdrawn_exports_before_the_command_ends`.

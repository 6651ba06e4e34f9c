# A failed backup replaced the ledger of a good one

**Found by** an independent test of backups (O7).

**How it showed.** The only replica lost `objects/`, and the next backup into the same directory exited with 1. After a restore, exports failed for
experts that no disk held, and their remedy, a flag of their banks, would have removed turns that the good backup had.

**Cause.** An incomplete backup replaces `ledger.jsonl` and `backup.json`, so that it keeps later flags. Nothing recorded the earlier length.

**Fix.** Both files are first copied to `before-failure/`, which shares the objects and is deleted by the next successful backup.
Its restore over a longer ledger names `replica replace`; an independent test showed that it advised flags.

**Test.** `test_failed_backups_keep_the_earlier_one_restorable`.

**Cost.** A second copy of the ledger while backups fail.

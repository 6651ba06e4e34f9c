# A backup whose ledger ended inside a line restored nothing

**Found by** an independent test of backup and restore.

**How it showed.** `ledger.jsonl` lacked its last 20 bytes. `restore` named the malformed line, and copied none of the 19 valid entries.

**Cause.** A restore tolerated a truncation only at the end of a line.

**Fix.** It omits a last line that has no newline and does not parse. The same case now restores 19 entries and 4 objects, names the
count in `backup.json` and exits with 1. Omitting every unterminated line would lose a whole entry that lacks only its newline.
A malformed line elsewhere is still an error. There is no cost.

**Test.** `test_restore_copies_every_whole_entry_of_a_truncated_ledger` in `tests/unit/test_replica_backup.py`.

# An attempt id named the end layers of two histories

Found by an independent test of forced recovery (`bank-abandoned-end-layers`). A restored bank exported the tensors
of an abandoned turn under the id of the ledger's turn. Reading the code gave the reverse case: `store_pending`
deleted the file with a reused id, so a second recovery back to the first history had lost it.

**Cause.** A recovery reuses attempt ids, and a file was identified by its id alone.

| Option | Result |
|---|---|
| The epoch in the file name | A bank would need the epoch of every turn, which no snapshot has. |
| The base's digest | Two histories can give one id the same base. |
| The hash of the opening entry | A read of the ledger in every turn and after every restart. |
| **The file's checksum in the completion and the checkpoint** | No further call in a turn. |

**Fix.** A file is used only if the ledger names its checksum. New names have 32 digits and old ones 16, so a turn
without a checksum never matches a new file. Nothing is deleted for a reused id. After a recovery a process discards
only the pending files that it stored itself. A restore compares id and checksum.

The first commit encoded an absent checksum as null, which changed the stored state of a version 3 ledger and failed
`test_stored_ledgers.py`. It is now left out.

**Not covered.** Two histories that both precede ledger version 4 have no checksums to compare.

**Tests.** `test_abandoned_version_with_a_reused_attempt_id_is_ignored`,
`test_second_recovery_finds_the_version_of_the_original_history` and
`test_restore_adds_a_version_whose_attempt_id_has_another_file`.

**Cost.** 56 bytes in each completion and in each turn of a snapshot. Abandoned files stay on the disk.

# A restored ledger was archived in favour of the peers'

**Found by** an independent test of the operator's procedures (`operator-restored-ledger-discarded`), in 2 of 2 runs.

**Symptom.** After a fork, the operator restored the ledger with an acknowledged flag on r1 and forced a recovery, as
the table of failures said. The ring went on with the other ledger, and the recovery also silenced the bank whose entry
had exposed the fork.

**Cause.** Every `LedgerDivergedError` archived the local log, on the assumption that only a forced recovery makes two
logs differ. The restored replica joined its peers' quorum, differed, and gave way. A recovery among differing logs took
the longest.

**Fix.** A replica archives its log by itself only if its last entry is from an earlier epoch, so that a recovery has
given the later entries up, and the log was not just restored. Otherwise it removes the etcd data that it copied, logs
`ledger_forked` and waits. Before an epoch is founded, every replica compares the logs that are present in the same
way. The operator chooses with `replica replace`, and the pending request then completes.

Letting the restored ledger win was considered and not built: restoring an outdated backup of an abandoned history on
one replica would then destroy the live ledger.

The same rule covers a case that the find did not have: an original disk that is put back after the others were rolled
back and forked. It had no marker of a restore and was archived too.

**Tests.** `test_recovery_order.py`: `test_operator_chooses_between_a_restored_ledger_and_the_peers` (both choices, with
and without a later epoch at the peers) and `test_ledger_that_no_recovery_abandoned_is_not_archived`.

**Cost.** `ledger.sqlite.incomplete` does not say whether a restore or a repair wrote it. So a replica whose log is both
corrupt and, in its intact part, abandoned now needs `replica replace`. The ring runs on meanwhile.

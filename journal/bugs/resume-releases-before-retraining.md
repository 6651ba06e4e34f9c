# A release preceded the rolled-back turn of a resumed bank

**Found by** an independent test of membership commands. After a flag, `member suspend` and `member resume`, `status` counted 2 of
3 turns to retrain, and a release without the third was accepted. The turn was trained afterwards.

**Cause.** The resumption queued an owed turn as an ordinary one.

**Fix.** From ledger version 4, it is queued as retraining.

**Test.** `test_resumed_bank_still_counts_among_the_turns_to_retrain` in `tests/unit/test_member_status_changes.py`.

# After a deep rollback, a lap left out its claimant

Found by an independent test of continuous rings (`core-rollback-reuses-removed-lap`).

**Cause.** A turn is a lap and a bank. A rollback beyond `max_retraining_laps` lowered the lap count, so new rows started a lap whose number a flagged turn already had.

**Fix.** From ledger version 6, a started lap skips the numbers of laps with a flagged turn. Skipping every undone lap was tried first.
It leaves a long gap, which the next rollback would plan again with all banks.

**Test.** `test_lap_after_a_deep_rollback_includes_a_bank_whose_later_turn_was_flagged` in `tests/unit/protocol/test_protocol_continuous.py`.

# A flag cancelled laps that `set-laps` had added

Found by an independent test of continuous rings (`core-flag-drops-added-laps`). After `set-laps 8` and `set-laps 0`, a flag ended the run at lap 3.

**Cause.** A rollback shortens a continuous ring's run to the retrained laps, but never below the first model's. It took those from the charter.

**Fix.** From ledger version 6, the count with which a ring becomes continuous replaces the charter's.
All those laps then count as the first model's. So one that a rollback plans again trains the end layers, as the added laps did, even if new rows had started it (`ring-set-laps-unfreezes-end-layers`).

**Test.** `test_flag_keeps_the_laps_that_an_operator_added_before_continuous_training` in `tests/unit/protocol/test_protocol_continuous.py`.

# A resumed bank repeated a refused turn

**Found by** a reading of the fold (T7).

**How it showed.** In a unit test, a bank whose turn had been refused as `malformed` was suspended and resumed, and got that lap's turn
again. The repetition would be vetted like any turn.

**Cause.** A resumed bank got each planned lap's turn unless it was in the lineage, open or removed. The state kept no refusals.

**Fix.** From ledger version 4 it keeps each bank's highest refused lap, until a rollback plans that lap again.

**Test.** `tests/unit/test_resumed_bank_turns.py`.

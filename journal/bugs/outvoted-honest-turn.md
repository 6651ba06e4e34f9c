# An outvoted honest turn was lost

Found by CI, where tests of "every honest turn is kept" failed now and then, and by a review of the tests that were then loosened.

**Cause.** A refusal by vote ended the turn and its debt, although votes refuse about one honest turn in 2,000.

**Fix.** From ledger version 6, the turn moves back for [one more attempt](../second-attempts.md), and a retrained turn stays owed until then.

**Cost.** An outvoted attacker takes a second turn's time, and a panel's.

**Test.** `tests/unit/protocol/test_second_attempts.py`, and `test_honest_turn_that_a_vote_refuses_is_kept_at_its_second_attempt` in `tests/integration/test_honest_turns.py`. The loosened tests are strict again.

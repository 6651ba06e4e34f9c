# A due review was dropped when an objector dissented again

**Found by** an independent test of reviews. Two banks objected to a turn, and one of them was overruled on the next turn too.
No review opened, and the final release contained the turn.

**Cause.** Objectors were counted by their present standing, which ends the objections that a liar raises in advance. But a
bank that alone sees two poisoned turns in a row loses its standing too, without any panel.

**Fix.** From ledger version 4, an objection counts if its bank had standing when it was raised. It is withdrawn only when a
panel dismisses another objection of that bank and leaves it without standing. Earlier ledgers fold as before.

**Tests.** `test_review_stays_due_if_an_objector_loses_standing_in_a_committee` in `tests/unit/test_replica_ballot.py`. The two
tests before it, which bound the reviews that liars can force, pass unchanged.

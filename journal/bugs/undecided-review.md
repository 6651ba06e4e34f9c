# One silent bank dismissed a review

Found by an independent test of reviews. With 4 failing verdicts, 4 passing and one bank absent, the review was refused as
`vote_undecided`. It never opened again, the deciding verdict was rejected, and the turn stayed in the served release.

**Cause.** Refusing a split vote discards a turn, which is safe. A review's turn is accepted already, so the same refusal
kept it.

**First fix**, replaced in [tied-review-freezes-ring](tied-review-freezes-ring.md). From ledger version 4, a review cannot be refused as undecided. The leader waits with the verdicts that it has.
Opening the review again, as for a replay, would stop training just as long, and make every bank score it again each minute.

**Tests.** The `test_split_review_*` tests in `tests/unit/test_protocol_reviews.py`.

**Cost.** In a ring with no spare bank, a split review stops training until a silent bank returns or is suspended, or the turn is flagged.

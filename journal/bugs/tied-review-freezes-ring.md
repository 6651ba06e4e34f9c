# One dead bank froze the ring in a tied review

Found by an independent test of the ring under faults (`ring-tied-review-waits-for-dead-bank`). With 8 banks and one of them
dead, 3 of 5 runs appended nothing until that bank returned.

**Cause.** The fix in [undecided-review](undecided-review.md) made a split review wait, and an open review blocks every turn.

| Option | Result |
|---|---|
| Dismiss the review, as 0.3.0 did | Silence counts as a pass (B6). |
| Wait | One bank freezes the ring (B12). |
| Confirm the review | Silence removes an honest turn for ever (B7). |
| Roll the turn back as owed | Chosen. |

**Fix.** From ledger version 4, refusing a review as `vote_undecided` rolls its turn back without removing it, and counts
towards `max_automatic_rollbacks_per_lap`. The turn also moves back in the queue, since the same parent and committee would
probably repeat the tie. No verifier's penalty changes. Like any flag, the record needs the archive, so banks get a snapshot.
The summary now also closes a pending release that a review's rollback cancels; it had left it open.

**Tests.** `tests/integration/test_split_review.py` forces 4 passing and 3 failing verdicts of 8 on unchanged processes: it
passes in 22 s, and times out after 240 s without the fix. The `split_review` tests in `tests/unit/test_protocol_reviews.py`
cover the fold, its readers and version 3. 120 random folds with 223 split reviews, absences, flags and changed lap counts lost
no turn and passed the history checker. The find's own script passed, but met no tie in 240 s.

**Cost.** The turn and up to `window_size - 2` later ones are trained again, and their releases are withdrawn. A fifth
automatic rollback in one lap pauses the ring, whatever its cause.

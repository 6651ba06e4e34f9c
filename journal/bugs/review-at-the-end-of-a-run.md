# Objections to a run's last turns opened no review

**Found** twice, by an independent test of the ring (`ring-no-review-after-final-release`) and by a code review
(`review-objections-ignored-when-complete`). The ledger held two objections, the release with that turn was
served, and `status` said `complete`.

## Cause

The leader tested `is_complete` before it looked for a required attempt, and no review opens beside the final audit.

## Fix

The leader, `status` and `simulate` use `is_run_complete`, which is false while a review is due. The fold's own
`is_complete` decides which experts a release lists, so it is unchanged.

From ledger version 4, a release is not accepted while a turn in it awaits its review. The leader refuses it as
`interrupted`, which is no failed audit, and proposes it again after the review. Cancelling the release at the second
objection was the other option. It would also cancel audits whose review is dismissed beside them, and the
history checker would need its own model of standing to follow it.

Objections that arrive after the release's acceptance open a review while it is served, as in any other lap.

## Tests

`tests/unit/test_protocol_reviews.py` and `test_objections_after_the_final_release_open_a_review`.

## Cost

One more audit, if a review is due when a release's vote ends.

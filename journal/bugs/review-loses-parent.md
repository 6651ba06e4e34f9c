# A due review vanished

**Found by** reading the review rules, and shown in the fold. A second objection arrived while a turn was open. That turn's
acceptance pruned the objected checkpoint's parent, so the checkpoint was no longer reviewable, and it stayed in the lineage.
With `window_size = 2` this is the usual case. With the default of 8, the objection must be six turns late.

**Cause.** A review needs the checkpoint and its parent in the window, and only the opening of a turn waited for reviews.

**Fix.** The rule that holds back a release with an objected turn now also holds back a turn that would prune that parent. The
turn is refused as `interrupted`, and repeated after the review. Refusing small windows at `init` would have left the default case.

**Test.** `test_turn_that_would_prune_the_parent_of_an_objected_turn_is_repeated` in `tests/unit/test_protocol_reviews.py`.

**Cost.** One repeated turn for such a review, and one rule of ledger version 4. An objection that arrives after the parent
is pruned is still rejected.

## Related leads that are not bugs

- `ledger verify` and `report.json` count a turn that a flag cancelled as refused. Its reason is `rolled_back`, and
  `interrupted` turns are counted in the same way.
- `status --wait paused` outlasts a split review. A pause is documented to begin after the open attempt.
- Only `init` checks that a vote fits in a ledger entry. 240 banks need at most 1.74 MB of the 1.84 MB with any rules, and the
  default committee and panels need under half of it at any size.

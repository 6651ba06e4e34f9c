# A bank without rows voted "passed"

**Found by** an independent review of the vetting code, shown on real processes
(`review-verifier-without-rows-passes`). With 2 of 4 files cut to their header, 10 of 13 accepted
checkpoints had no verdict from a bank that scored them. The same review suspected experts.

## Cause

`Participant._has_checks` was false both for a policy without checks and for a bank without rows, and
both gave a passing report. Doing no work, such a bank answered first. `check_expert` skipped the
false-positive check in the same way when it sampled no legitimate row; a unit test asserted that.

## Fix

- At the bank, `verify`, `audit` and `check_expert` raise `NoRowsError`, and the agent does not start them.
- The leader keeps two sets: banks that can take a turn, and banks that can vote. It seats from the second.
  Experts need legitimate rows, so the bank reports one more bit, `has_only_fraud_rows`.
- The row count was sent only in answer to heartbeats, which an idle bank does not get. A bank that gained
  rows would have stayed passed over until its turn, so the whole status is now sent after every load.
- `status` names these banks, and `simulate` fails once the ledger has stood still for 3 s without a quorum.
  It first failed also where only experts lacked one, which threw away a trained model. It now warns and exports.

| Option | Why not |
|---|---|
| Only the bank stays silent | Each such seat costs a silence timeout in every vote |
| Count an empty bank as dead in every respect | Each start waits 60 s for it, and its documented `no_data` refusal disappears |
| Leave it out of the seat count | The quorum would shrink on a bank's own claim |

## Test

`tests/integration/test_banks_without_rows.py`. The find's script cannot finish any more: 2 of 4 banks
are no quorum. `test_simulation_names_the_banks_that_block_a_quorum` is that case.

## Cost

Availability: a ring of 3 with one empty bank, or of 4 or 5 with two, trained before and now waits.
The leader learns whether a bank has only fraud rows.

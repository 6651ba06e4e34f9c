# An out-of-range trigger hid an out-of-range value

**Found by** the review in [score-combination.md](../score-combination.md).

**Cause.** A part read the row as it is, where the trigger acts, and fully clamped, where the fraud's value is gone too.

**Fix.** A row with several such values is also read with each of them alone, and the highest logit counts. A row
with k of them costs k more evaluations if k is at least 2. Other rows score as before.

**Still open.** Fraud that shows only in two such values together can be hidden by a third. Every subset would cost
2^k evaluations, and the sender of the row chooses k.

**Test.** `test_out_of_range_trigger_cannot_hide_an_out_of_range_value`, with a written-out backdoor, not a trained one.

# A review used later limits, and escaped the circuit breaker

**Found by** reading the code in an independent review. Both were confirmed by unit tests, not on a running ring.

## Cause

- A review opened with the current context. By then the limits are calibrated on the suspect turn itself, and
  the cold-start allowance that an honest early turn had is smaller.
- Only the policy's flags raised `rollback_count`, so reviews could roll back without limit.

## Fix

A review carries the context of the turn that it reviews. That context is older, so neither the next audit's limits
nor the reported watchlist follow it.

From ledger version 4 a confirmed review counts. The ring pauses after the review that exceeds the limit. Pausing
before it, as for the policy's flags, would keep an objected turn in the lineage, and with a limit of 0 every
`resume` would pause again.

## Tests

`test_review_uses_the_limits_of_the_reviewed_turn` and
`test_ring_pauses_after_the_review_that_exceeds_the_rollback_limit`.

## Cost

With the default limit, a fifth automatic rollback in one lap now stops the ring until an operator resumes it.

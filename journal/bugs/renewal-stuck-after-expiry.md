# A renewal that failed before expiry blocked the one after it

**Found by** an independent test of renewal (`operator-renewal-stuck-after-expiry`).

**How it showed.** `member rotate` failed shortly before expiry, while the ring was down. After expiry it failed
each time, since the operator could no longer send a command.

**Cause.** The repeated request has the same keys, so `member rotate` reused the stored certificate. That was issued
before the old one expired, and so renewed nothing. A bank's renewal had the same fault until the operator was renewed.

**Fix.** Whether the old certificate has expired is read from the clock, and for the operator from its installed
certificate. A stored certificate that does not renew an expired one is issued again. If the first one did reach
the ledger, the second is valid too, because [membership is by key](replaced-key-returned.md).

A certificate that was never sent is deleted, so that a later request is not taken to replace it. There is no cost.

**Test.** `test_renewal_that_failed_before_expiry_succeeds_after_it` in `tests/unit/test_enrolment_outputs.py`.
The find's script runs only `init` with its clock two years back, so `init` now refuses the requests as dated in the future.
With the requests made under the same clock, the script passes.

# A replica signed no receipt after a write error had ended

**Found by** an independent test with intermittent write errors (L5, L12). 0.3.0 has the same loop.

**How it showed.** After 28 s with an unwritable `objects/`, a replica signed nothing for 346 s while `status` called it healthy.

**Cause.** If a child of `asyncio.gather` fails just before the caller is cancelled, the caller gets that error instead. `_attest` retried
it for ever, for a closed attempt, and the next attempt waited for that.

**Fix.** The loop ends once its task has been cancelled.

**Test.** `test_cancelled_attestation_is_not_retried_after_a_storage_error`.

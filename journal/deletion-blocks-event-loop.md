# A deletion on a frozen `objects/` volume stops the whole replica

**Found by** reading the code in an independent test of the core, then shown on real processes with a blocking `ObjectStore.delete`. **Open.**

**How it showed.** The leader deleted a replaced expert and no longer answered `status`, where a blocked write
[names the volume](frozen-objects-volume.md). A follower took over and the next expert was accepted, as for any frozen replica.

**Cause.** `delete_garbage` unlinks on the event loop.

**Not built.** A deletion in a thread could follow a new write of the same digest, after its receipt was signed. Only the event loop makes
the check of retention and the unlink atomic. Every write and every `contains` would have to wait for a pending deletion, which
risks a lost copy for a better status.

**Test.** The expected failure in `tests/known_issues/test_frozen_deletion.py`.

# A deletion on a frozen `objects/` volume stops the whole replica

**Found by** reading the code in an independent test of the core, then shown on real processes with a blocking `ObjectStore.delete`.

**How it showed.** The leader deleted a replaced expert and no longer answered `status`, where a blocked write
[names the volume](frozen-objects-volume.md). A follower took over and the next expert was accepted, as for any frozen replica.

**Cause.** `delete_garbage` unlinks on the event loop.

**Fix.** The unlink runs in a thread. It could then follow a new write of the same digest, after its receipt was signed. So writes and the deletion
take one lock for each digest, retention is checked under it, and the object counts as absent meanwhile. Deletions have their own task, so they delay no repair.

**Tests.** `tests/integration/test_frozen_deletion.py` and `tests/unit/replica/test_object_deletion.py`.

# A replica signed a receipt after the sync of objects/ had failed

**Found by** an independent test of the core (L2, B15, B16, L16).

**How it showed.** The fsync of `objects/` began to return `EIO`. The replica signed 0.2 s later, and the checkpoint was accepted.
After a power loss its delta was on no disk with 1 replica, and on one disk with 3.

**Cause.** The rename precedes the directory sync, so the retry read the file from the page cache and took it for durable.
The checks of a checkpoint's ancestors and of experts did the same, and the former also passed while a sync was still running.

**Fix.** `ObjectStore.is_durable` is false from the start of a `put` until one succeeds, and such an object is written again.
The same script then accepted no checkpoint, with 1 and with 3 replicas. Deleting the file after the error was rejected without a run:
the deletion can fail too, and it misses a sync that hangs.

**After a crash between the rename and the sync,** a replica's start and a backup already synced `objects/` before reading it.
A repeated restore did not, and now does. That gap was found by reading, and was not run with a power loss.

**Not changed.** `create_directory` does not sync the parent of a directory that exists, although its creator may have failed to.

**Tests.** `tests/unit/test_unsynced_objects.py` and `test_repeated_restore_syncs_the_objects_that_it_finds`.

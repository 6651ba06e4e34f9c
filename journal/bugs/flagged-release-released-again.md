# A flagged release was released again

**Found by** an independent test of the ring's commands (`core-flagged-release-served-again`). The operator flagged the
final release, and later the first extra turn after it. Within a second the ring accepted and served a release with
the flagged digest.

## Cause

A release's flag was recorded for its id only. The second rollback ended at its parent, which made a release due at
once, and the same tip and history give the same weights.

The same mistake had a second form, found by reading: a rollback to the parent of an unflagged release gives a second
release with its digest. Flagging one of the two left the other in service.

## Fix

The state keeps the digest of the parent of each release that was flagged by itself. No release is due, and from
ledger version 4 none may open, while the tip has such a digest, so the ring trains on first. A digest also covers a
restore of that parent, which has another id. From version 4, a flag of a release also flags the others with its digest.

The upgrade to version 4 flags any such release that an older version accepted; the first fix left it served. It
also cancels a pending one, which an independent test saw accepted after the upgrade.

Refusing the candidate by its own digest was the other option. Banks would have downloaded the flagged weights for the
audit, and a slightly different average of the same turns would have passed.

The history checker compares each accepted release with the flagged digests.

## Test

`tests/unit/test_protocol_flagged_releases.py`.

## Cost

Two rules of ledger version 4, one digest in the snapshot for each flagged release, and at least one more turn.

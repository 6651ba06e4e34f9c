# A backup older than the snapshot was ignored

Found by an independent test of bank backups (`bank-old-backup-ignored`). A restore reported 16 versions, and
the bank then exported and trained with the seed's end layers.

**Cause.** A bank tried only the ids in its snapshot: `rollback_horizon` checkpoints and one settled turn. The
fold also refused a completion that named an older version, and an old pending file was deleted as refused.

| Option | Result |
|---|---|
| Use any older file | It may belong to a flagged turn. |
| Follow the completions back through the ledger | One read of 16 entries for each missing turn, and the chain ends at each earlier disk loss. |
| **Ask a replica, which has the archive** | `ListEndLayerVersions` visits 16,384 checkpoints a call. |

**Fix.** `VersionFinder` asks only if the newest turn's file is absent or the turn is beyond the snapshot, and
caches the answer. From ledger version 4 a completion may name any id before the bank's settled turn. The fold
cannot check such an id, because banks fold without the archive; a lying bank could always train from any layers.
A pending file older than the snapshot stays.

**Tests.** `test_version_beyond_the_snapshot_is_used_unless_it_was_flagged` and
`test_turn_may_start_from_a_version_beyond_the_snapshot_since_version_4`.

**Cost.** One new call and one ledger rule. A bank that dies in a vote and returns after the horizon keeps one unused file.

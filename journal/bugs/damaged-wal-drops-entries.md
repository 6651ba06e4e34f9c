# A single replica lost acknowledged entries to a damaged WAL, and served on

**Found by** an independent test of the replicated core (`core-damaged-wal-loses-flag`).

**Symptom.** The only replica acknowledged a flag and was killed. With one byte of `ledger.sqlite-wal` inverted, it started without the flag, logged nothing, and served the flagged release.

**Cause.** SQLite takes a frame with a wrong checksum for the end of the WAL. The result is a valid, shorter database, and nothing else recorded the length.

**Fix.** A single replica syncs its length to `ledger.sqlite.length` after each commit, before the entry is visible. A shorter database counts as corrupt: the replica
waits for `replica recover`, and a backup of it fails as stale. A checkpoint after each commit was rejected, since it takes two more syncs, and the rollback journal would let a backup's reads block appends.
With three replicas, such a log is an old disk, which the peers replace.

**Tests.** `tests/integration/test_damaged_wal.py`.

**Cost.** One more sync for each append of a single replica. The entries after the damage are still lost, unless a backup has them.

# Archives: bounded disks with nothing lost

At 6 s a turn, a replica kept 5M deltas a year, one file each, with two dictionaries about all of them in its fold. A bank kept
1.1 MB for each of its turns. A flag of any age must still work, so nothing may be thrown away.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who decides that an object may go | A ledger record from the leader; a marker in the archive; each replica by itself | Each replica. A record would let one replica's view of a mount delete the others' copies, and needs a protocol change. The price is that each replica reads every object back from both targets. |
| How a new replica learns what is archived | A marker in the archive; a binary search in it; the peers' status | The peers. A marker is ahead of a restored ledger. A search gives 0 while a lost archive is refilled, and then fills the new disk. What a peer has deleted cannot be copied from it anyway. |
| The index of objects | On disk; pruned in the fold; derived | Derived from the checkpoints that are not archived, after each batch. It left the fold snapshot. Rebuilding it avoids reference counts for chains that share a keyframe. |
| Age | Time; a count of checkpoints | A count. It bounds the disk at any rate of turns, and compares no clocks. |
| The key | Random, in the ledger; from the end-layer seed; from the root key | From the root key, in each replica's grant. Banks read the ledger and hold the seed. The root key outlives every rotation, and operators already back it up. |
| Independence | Compare names; a random id in each target | Both. The id also catches symbolic links, bind mounts and a bucket under two host names, and shows that an archive was emptied. A bucket has no prefix option, so that the id is at its root. |
| The S3 library | boto3, minio, obstore | obstore: one wheel, and a credential callback that replaces its search, which would end at the metadata service. Only it was tried. |
| A backup as the second copy | The replica waits for `replica backup`; it writes there itself | It writes. Otherwise the disk's bound follows a cron job, and repair needs a second path. |
| A bank's old end layers | `bank backup --prune`; the running bank moves them | The running bank. Dated backups are expired by their owners, and each would be the only copy of some versions. |

A bank whose needed backup is absent waits, and does not fall back to older end layers: that would fork its chain of versions without anyone noticing.

## Measurements

From 2 cores of a busy Xeon (Ice Lake), one run each, so they show only the order of magnitude.

16 synthetic deltas of 30 MB (8.0 MB compressed), with SeaweedFS 4.18 on loopback and a directory as the two targets:

| For one delta | Wall | CPU | Longest pause of the event loop |
|---|---|---|---|
| Upload to both and read back, 4 at a time | 333 ms | 545 ms | 43 ms |
| Verify both, after another replica's upload | 94 ms | 164 ms | 34 ms |
| Fetch, 1 at a time | 87 ms | 84 ms | 6 ms |
| Fetch, 8 at a time | 49 ms | 72 ms | 15 ms |

So the leader lags by two batches and only verifies, and a batch without a backlog runs one object at a time. The effect of
those two changes on a turn's time was not measured.

One replica's archiver, without a network, on a ledger of `benchmarks/long_ledger.py` with 100,000 turns, deltas of about 1 KB and two directories. It was not run with 1M turns.

| | Nothing archived | All but 1,048 checkpoints archived |
|---|---|---|
| Objects that the replica requires | 101,450 | 1,071 |
| Deriving the index at a start | 15 s of CPU at first; 3.9 s for 92,000 objects once parents were no longer read again | 0.06 s |
| The objects' part of a repeated backup | 0.15 to 0.6 s, for the newest 4,096 checkpoints | Not measured; the range is smaller |

The backlog was archived at about 5 ms of CPU a checkpoint, across two kills of the process, with pauses of the event loop of up to 0.5 s, whose cause was not found. In the last batches they were 0.04 s.
`verify-archives` then found all 100,386 objects intact in both, in 142 s of CPU.

## Wrong guesses

- The window is empty between a deep flag and its `restore` attempt, so requiring the window's objects omitted the tip's. A test that applies only the flag found it.
- The first planted bug, a target that loses every write, sometimes produced no violation: the sampling found the missing files and stopped the deletion. The bug now hides from it too.
- SeaweedFS accepts writes 2 s after its start, and a conditional one only 19 s later, once its master has been elected. It looked like a deadlock in the client.
- A bank without a turn in the last 1,024 checkpoints asked the leader for its versions back to the first checkpoint, once a lap. It now stops at its last turn,
  and a page has 2,048 checkpoints instead of 16,384, since the leader now reads them from its disk on the event loop.

## What is open, and what stands in the way

- At the default 16 MB/s, one replica's recheck of a year of routed deltas (5M of 30 MB, twice) takes about 220 days. An emptied archive is found in seconds, and one corrupt
  copy only by that pass. The replicas do not divide the work, and S3's own checksums are not used. Both would need them to trust each other's, or the provider's, word.
- An archive grows by one object for each delta and summary, and nothing ever leaves it. Summaries could be packed.
- `archive.key` is never rotated. That needs a key id in each blob, and a pass that encrypts again.
- Directories that are local to each replica are safe for deletion, but a new replica cannot read its peers'. `status` warns. A peer does not serve archived objects, because a
  lost candidate would then wait for a hung archive.
- Without archives, a replica's index, its start (about 40 s for 1M turns, extrapolated) and its scrub still grow with age, as its disk does, and a backup reads all its objects once in 7 days.
- A bank whose versions have ever forked lists all of them from the leader once after each start, since the ranking counts the turns of each chain. At 1M turns that is
  about a minute of the leader's CPU, by extrapolation. The fold's index of turns by bank could answer it, but does not know which are in the lineage.
- A backup is never pruned. Start a new directory to drop what has been archived since.
- A bank's spent-budget entries grow with each expert, and its rows without `retention_days`.

## The rules in detail, as of 0.5.0

[The manual](../docs/storage.md#archives) has the outline.

| Check | When | Then |
|---|---|---|
| Each target's id, and the files of the newest and a random checkpoint and segment | Every 5 s | A target that fails, is new or lacks a file is incomplete. `status` warns, and with fewer than two complete targets nothing is deleted. |
| Which files an incomplete target lacks | At once, 8 at a time | They are copied from another target, the ledger's segments first. |
| The content of every copy | In a loop, at `recheck_bytes_per_second` | A corrupt copy is replaced. An object that no target and no replica has is lost, or rebuilt if it is a keyframe. |

A replica that is behind takes a peer's list instead of those entries. It first verifies two copies of any entries that it gives up for it.

A repeated backup copies the new entries and objects, starting from the fold snapshot. It also checks, and replaces if damaged,
the hash chain of `ledger.jsonl` after its archived segments, the experts, the objects that rebuild the tip and the served releases, and any object of the newest 4,096 checkpoints whose change time moved, or of all if a file was deleted.
It reads the other objects that are not archived once in 7 days, or with `--verify`. If one is silently damaged and every disk is lost before then, the restored
ring runs, and a rollback to just after that turn must go back further.
`ledger.jsonl` always has every entry. A restore overwrites a damaged segment in it with the archives' copy.

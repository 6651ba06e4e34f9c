# A backup without some of the ledger's segments

## Problem

A full backup downloaded every archived segment and folded the ledger from entry 0. So the weekly one failed while the archives were down, and once a
segment was lost from every copy, no backup of that ring ever succeeded again. The ring itself ran on from its fold snapshots.

## Options

| Option | Assessment |
|---|---|
| Take the segments from the earlier backup | Built. Their digests are in the replica's list. It does not cover a segment that was archived since, or one that is lost. |
| Skip the weekly verification while the archives are down | Not built. It has the same gaps, and verifies less. |
| A file for each segment | Not built. `ledger verify` and `verify-archives --repair-from` read one `ledger.jsonl`. |
| **Leave room for an absent segment, and add the fold snapshot** | Built. Every other segment keeps its offset, so a later backup or the restore fills the gap if a copy returns. |

What the earlier file has of an absent segment stays in its place, since it may be the last copy. A restore that cannot fill a gap installs the snapshot and the list of
segments, as a new replica does from a peer. It checks the snapshot's signature and rows, and the hash chain up to it. It refuses to replace an old ledger that it cannot compare.

A backup of a replica that has archived now always folds from the snapshot, so `--verify` checks the segments' digests and no longer their signatures. A restore still does.
If the earlier backup's last entry is in an unavailable segment, the same run and epoch count as proof that the ledger extends it.

`ledger export --stop` and `--start` write the entries on either side of a gap. Those after it can be checked only as a hash chain.

## Found by the test on real processes

- A new etcd cluster received the newest 512 entries, archived or not. With `local_entry_count = 4` the restored ring never opened. Archived entries that a majority hold are now left out.
- The leader then waited for the vetting evidence in the lost segment. With the default `local_entry_count` that evidence is local, except after a deep flag.

## Open

- After a flag on a turn with a lost segment among the 512 decisions before it, no turn starts. Skipping that evidence would change the vetting limits, and was not tried.
  `test_leader_loads_its_vetting_evidence_although_a_segment_is_lost` is the expected failure.
- The dashboard and `checkpoint list --all` still fold from entry 0.
- A backup with a gap is rewritten whole each time, and a release with another snapshot version could not restore it.

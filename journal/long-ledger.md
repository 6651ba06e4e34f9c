# A ledger of a million turns

## The problem

At 6 s a turn a ring makes 5M turns a year. A replica kept every checkpoint in memory (2.4 kB a turn) and every entry on its disk
(16 kB a turn), a flag loaded all checkpoints, and an empty replica verified every signature, which takes `ledger verify` 27 minutes for 350,000 turns. The
fold snapshot was a pickle keyed by the source code, so an upgrade discarded it and no peer could use it. The entry log took a missing
prefix for corruption and emptied itself.

## The snapshot is the database of old checkpoints

| Option | Outcome |
|---|---|
| Immutable pages of checkpoints, named by digest, which could move to the archives | Not built. A flag needs indexes by bank, lap and release, so this would have been a hand-written B-tree. |
| SQLite, written by the fold in an open transaction | Not built. A frozen or full disk would block or stop the event loop for a file that is only derived. |
| SQLite under an in-memory overlay (`protocol/tables.py`), written by a thread every 4,096 entries | Chosen. `protocol/` stays free of I/O, the same code without a source serves banks and `ledger verify`, and a flag's thread copies only the overlay. |

One transaction holds the changed rows and the signed head, so the child process that folded everything a second time is gone. The head signs a
sum of row hashes, which costs only the changed rows. A sum is weaker than a Merkle tree against someone who can choose rows, but replicas
do not lie, and the transfer is authenticated. A corrupt key could make a search miss a row without an error, so each search also verifies
the rows on both sides of where it ends.

Rows of plain JSON took 1.2 kB a turn, half of it the repeated plan. Deflate with a fixed dictionary brought that to 0.48 kB.

## A flag

The first version loaded exactly what a flag undoes. Each settled checkpoint records its bank's previous `settled_attempts` and `settled_laps`,
so that those can be undone without a pass from the start. My wrong guess was that this is enough: the usual emergency is `flag --bank`, which undoes
nearly everything, and reading rows is slower than the 2 s for 350,000 turns that the dictionary in memory took.

Under `lowest_risk` the lineage never branches, so everything that opened after the flagged turn descends from it, except a release that opened
beside it. The second version stores that as a range of ids, and loads only what the result depends on: each bank's first undone turn, the laps
up to `max_retraining_laps`, and one turn of the highest lap (`protocol/rollback_scope.py`). A seeded random test compares both paths on a stored
archive with the old full load. The evidence log rewinds by bisection.

CPU seconds in one process, on fabricated checkpoints of 240 banks without entries or signatures, 3 runs each, on a busy Ice Lake machine:

| Turns | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|
| Snapshot | 7 MB | 48 MB | 472 MB |
| Load | 0.02 s | 0.06 s | 0.02 s, and 9.5 MB of memory |
| Verify every row, once | 0.15 s | 1.3 s | 9.5 s |
| Flag of the tip | 0.05 s | 0.08 s | 0.05 s |
| Flag of the middle turn | 0.70-0.83 s | 0.84-0.85 s | 0.63-0.96 s |
| Flag of a bank, as a range | 0.39-0.43 s | 0.47-0.80 s | 0.87-1.63 s |
| The same, loading every turn | 0.57-0.86 s | 7.1-8.9 s, and 320 MB more | Not run |

## Segments

Recovery code reads the local log in a dozen places, all by index. So `EntryLog.read` falls through to the archives, and the log still looks
complete to all of them. The list of segments is row -1 of the same table, written in the transaction that deletes the entries. It includes the last archived
entry, so a start, a repair and the comparison with etcd need no archive. `user_version` becomes 2 only then, so 0.4.0 refuses such a file
instead of emptying it.

| Trap | What was done |
|---|---|
| A bank's old witness is compared inside the loop that keeps the ledger open, so a slow archive would have closed it | A separate task reads archived hashes |
| After a deep flag, `build_history` read 1,024 entries on the event loop | `load_updates` awaits them first. The flag takes effect without them |
| An old disk that takes a peer's list deletes its own entries, which may be the last copy | It uploads or verifies them first, as if it archived them itself |
| Banks can ask for any old entry | Clients share one download at a time, and the replica has its own |
| A repeated backup read all of `ledger.jsonl` to check its chain | It skips the segments if the file is unchanged, and a restore repairs them from the archives |

A peer's snapshot replaces the fold in place, before the replica has caught up. A restart instead would have made its etcd member join again.

## Real processes

`benchmarks/ledger_age.py`, 3 rounds each, with all 3 replicas on 3 cores of a machine with a load average of 50 to 80. No idle machine was free.
The script archives the old entries and objects itself, and the deltas are minimal.

| Turns | 10,000 | 50,000 |
|---|---|---|
| Start of all three, with a forced recovery | 15-21 s | 16-20 s |
| An empty replica, until it is healthy | 25-35 s | 28-35 s |
| `checkpoint flag` of the tip | 0.18-0.38 s | 0.21-0.34 s |
| `checkpoint flag --bank`, which undoes all | 1.5-4.6 s | 1.4-2.7 s |
| Longest status call meanwhile | 0.55 s | 0.64 s |

A replacement mostly copies the 16,384 local entries, verifies the signatures of those after the snapshot, and fetches 1,024 checkpoints' objects.
Extrapolated to a million turns, it adds the transfer of 472 MB and 10 s of verification: about a minute in all. Real deltas add 7 GB with the routed backbone.

## The JSON lost a field

`BankExpert.withdrawal_index` was excluded from JSON, which the pickle had not cared about. A replica that started from a snapshot then told no scorer about an earlier flag
on that expert. The first test of a stored snapshot against a fold of its stored ledger found it. Another test now allows no excluded field but the archive.

## What is open

- **The snapshot grows by 0.48 kB a turn,** or 2.5 GB a year at 6 s a turn, and so does a replacement's time. Moving its cold rows to the archives needs the pages of the first option,
  and a flag that can wait for an archive without delaying the scorers.
- **Without archives** the index of objects still grows in memory, and a new replica copies every entry and object.
- **Clients that fold from entry 0** take time and memory that follow the ledger: the dashboard at each start, `checkpoint list --all`, `ledger export` and `verify`, a first backup and a restore.
  They verify every signature, which is their purpose, except for the dashboard and the list. Those two need calls that page through the replica's database.
- **A new snapshot version** makes every replica fold the whole ledger through the archives once, unless an upgraded peer has already done so.
- **The list of segments is only on the replicas and in backups.** The archives alone cannot restore a ring.
- **Banks that keep asking for archived entries** slow an operator's export and a returning bank, since they share a cache of two segments. Their quota does not count those downloads.
- `command_ids`, `removed_turns`, `unreleasable_digests` and `replaced_keys` grow with operators' commands, flags and renewals, not with turns. A withdrawal lists every earlier release
  in `interim_release_ids` until it ends. A flag of a bank reads each of its turns, and a deep flag searches each earlier lap.
- `base_selection = "policy"`, which only simulations use, can branch, so its flags load everything.

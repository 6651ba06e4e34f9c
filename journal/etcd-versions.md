# Running etcd: versions, exits, the quota and name resolution

Figures are from a shared 32-core machine with a load average of 40 to 65, on loopback.

## Which versions

The supervisor ran whatever was called `etcd`. 3.3 rejects our flags, so `simulate` waited for ever.
We looked up each flag in the source of 3.4.23, 3.4.45, 3.5.16, 3.5.37, 3.6.18 and 3.7.5:

| Flag | 3.4, 3.5 | 3.6 | 3.7 |
|---|---|---|---|
| `experimental-peer-skip-client-san-verification` | Yes | Deprecated | No |
| `peer-skip-client-san-verification` | No | Yes | Yes |
| `max-snapshots` | Yes | Deprecated | Deprecated |
| All others | Yes | Yes | Yes |

Parsing `etcd --help` was the alternative to a table by version. It would follow renames, but says
nothing about the WAL format, which admission reads. For that reason a release after 3.7 is refused.

Before 3.4.22 and 3.5.6, a joining member resolves every peer URL even when the strings are equal
(`urlsEqual` in `netutil`), so by the source it can never join while one name is missing from DNS.
That sets the lower bound for 3.5.

Debian 11, 12 and 13 package 3.3.25, 3.4.23 and 3.5.16, so the tests unpack those. We found no
package of 3.6 or 3.7 in Debian or conda-forge, and neither has been run. They were accepted on the strength of their source until 0.5.0, which
refuses them: admission reads the WAL, a join now changes the membership, and an upgrade to 3.6 needs 3.5.26 first.

## What counts as corruption

The old rule was a list of harmless causes: any other three quick exits meant corruption. A host name
to bind, an election timeout over 50 s and an older etcd were not on the list. One bad configuration
on all replicas thus moved every member's data aside.

| Option | Assessment |
|---|---|
| Extend the list | The next unknown cause does the same damage. |
| Start etcd with the same flags on an empty directory, and blame the data if that works | Not built. A downgrade also works on an empty directory. |
| Verify the files ourselves | Not built. It needs a bbolt reader. |
| A list of the messages that prove damage | Chosen. An unknown cause costs an operator's attention, and no data. |

To build the list we damaged the WAL, the database and the snapshot files of a single member in 25
ways each (deleted, emptied, halved, random bytes, random or zeroed pages), on 3.4.23, 3.5.16 and
3.5.30. etcd exited in 119 of the 225 trials, and the list matches all 119. It was written from these
trials, so that is coverage, not a held-out rate. Most database damage gives no message at all, only a
Go panic or a SIGBUS. There the evidence is that the first stack frame is in bbolt. A full disk can
look the same, so it is checked first.

Two settings are now translated instead of refused: bind host names are resolved, and the election
timeout is clamped to 10 s.

**A rejoin discarded the data before etcd had its say.** A member that joins a live quorum starts
empty, so a port in use or an old etcd showed only after the deletion. The ports and the cluster's
version are now checked first. Comparing the peers' own versions would be wrong: a 3.4 member may
restart beside two 3.5 members as long as it has never run 3.5. Only `GET /version` gives the
cluster's version. We use the client port, because the fault emulator attributes connections on the
peer port to etcd processes.

A join also failed for ever if `[[replicas]]` had a peer's previous address. It now takes the other
members' URLs from the cluster.

## The quota

Trimming waited for every replica. With one down, etcd reached its quota and refused all writes,
including the one that the absent replica needs to rejoin and the one that claims a term.

| Option | Assessment |
|---|---|
| Always trim to what a majority has | It gives up etcd's copy of the entries in every short outage. |
| The leader reclaims space | There may be no leader during the alarm. |
| Each replica, when its file passes half of the quota | Chosen. |

With the quota lowered to 1 GiB and one of three replicas down, 10,000 entries of 128 KiB (1.22 GiB)
raised no alarm. The file peaked at 516 MiB, each member was defragmented twice, the median append
took 13 ms and the slowest 0.89 s. The third replica then rejoined in 45 s (one run, 3.4.23). The real
quota of 8 GiB was not filled.

A forced recovery writes the whole ledger into a new etcd, and no replica reports a quorum until
that ends. The guard is therefore a task of its own, and may also delete what its replica has just
written from its local log. Those entries are on no fewer disks than before the recovery.

**Wrong guess: `dbSizeInUse` says whether a defragmentation will help.** bbolt counts pages as free
only at a later write, and during the alarm there is none. The test hung on 3.4 and passed on 3.5.
During an alarm the guard now always defragments, for at most a fifth of the time.

**A test that passed without reaching the quota.** It padded a copy of each entry, but entries
serialise to their stored bytes. The benchmark's peak of 5 MiB gave it away. The test now asserts the
ledger's size.

## A peer name that does not resolve

A joining etcd compares each member's URL with each configured one, and resolves both when they
differ. It retries a failed name for 30 s in all, and then joins normally. The watchdog killed it
after 7.9 s and again after 20.5 s. No order of the list avoids the comparison.

The watchdog now does not count the first 30 s of a member that has a peer with a host name and no WAL
yet. Waiting for etcd's warning instead would be more specific, but a DNS server that does not
answer can delay that warning past the timeout. The price is that a member that really hangs at its
start is restarted 30 s later.

## Decoding the WAL by hand

etcd serves no client before it has a quorum, so the only supported way to ask a lone member for its
log is to start a copy with `--force-new-cluster`. We appended 20 entries on two of three members,
killed both, and read each disk both ways (10 runs on each of 3.4.23 and 3.5.16):

| Method | Found the last acknowledged entry | Median time |
|---|---|---|
| `etcd_wal.py` | 40 of 40 | 1.5 ms |
| A copy with `--force-new-cluster` | 0 of 40 | 0.47 s |

The copy drops the entries after the commit index on disk, and the last entry is acknowledged before
that index is written. So the decoder stays. `test_decoded_wal_agrees_with_etcd` compares it with the
running member on each installed release, also after a snapshot and after a new segment.

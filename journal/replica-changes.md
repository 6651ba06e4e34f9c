# Adding, moving and removing replicas

The charter fixed the replicas, and every member's TOML file their addresses. Three quorums depend on
that list: the receipts in the ledger, etcd's, and the one by which a stopped etcd member may start
(etcd-recovery.md). A change must never let them disagree.

## Options

| Option | Result |
|---|---|
| Change etcd's membership in place, with learners | Not built. The ledger's entry and etcd's change are two commits, so a crash between them leaves two quorums. The proof "every replica is present" would need the membership of each Raft log, and the change would race with the replacement of a member at every rejoin. |
| A forced recovery with another list | Not built. A new epoch means that entries may be lost, so banks assume their privacy budget spent. |
| One etcd cluster for each set of voters | Built. It reuses the first start and the publication of a local log, and calls no new etcd API. The ring stops for the switch. |

## Why the switch loses nothing

1. The entry N that changes the voters is the old cluster's last. An append needs a fold of every
   earlier entry, and `RingLog` refuses it once the fold has other voters. A follower can still claim
   a term after N, which was seen in a run, so the check is in the append and not only in the campaign.
2. A replica reports N as prepared once it has folded N and lacks no accepted object. The ledger no
   longer grows, so that converges. The set enters a roster only when a majority of its voters are prepared.
   So P1 holds for the new voters before the removed one leaves, and the old Raft logs are redundant.
3. The roster spreads the set. Each replica sets `etcd/` aside, and ignores the statuses of any other
   cluster. The new cluster starts by the usual proof: all its voters are present, and fewer than a
   majority have lost data. At least one of them therefore holds N, and the others [wait for it](required-head.md).

The operator's check that the new voters are healthy only keeps the wait short. Safety does not depend on it.

The root key signs each set, because members take it over an unpinned connection, where a removed
key may answer. The kit keeps it, so it outlives the disk. After a restore from an older backup the
replicas still run with that set, and the leader records it as `replicas_restored`.

A move is a key rotation whose certificate holds the address, since etcd needs the new host in the
certificate anyway. The roster already orders and spreads certificates, and the rejoin registers the new peer URL.
Founders' certificates and plain rotations announce nothing, so configured proxies keep working.

A set lists every name that was ever removed. Without that, a ledger from an old backup admitted a replica that had joined and left since, with its old key.
The operator also refuses to sign a set with a name that its own roster lists as removed, unless the change is a removal.

## Measured

From the entry N to the next leader: 2.6, 2.7, 2.7 and 3.1 s, for 3 to 4, 4 to 3, 3 to 2 and 2 to 3 replicas. This is one run
with the tiny model, 3 banks, two archives and etcd 3.4.23, on 4 cores of a busy machine (load average 100).

## Under random faults

`bench faults --change-replicas` replaces and moves replicas beside the other faults. Its first runs found three ways in which the ring stopped until an operator acted,
and none that lost an entry. Two concern [member ids](member-ids.md). In the third, only `etcd/` returned from an old copy, after the switch. The file that names
its cluster is beside that directory, so the old cluster's Raft log counted as the newest. A marker inside `etcd/` now names the cluster too, and data without it counts as lost.

## Open

- The switch reopens the whole replica, which loads its fold snapshot again. On a long ledger it should take as long as a restart of all
  replicas; that was not measured. Keeping the fold needs a `Replica` that outlives its ledger.
- The new cluster needs all its voters once. With two of five lost for good, one must be replaced by an
  empty machine before either can be removed.
- A ring that was founded with one replica cannot grow. The same switch should work from SQLite, but the code that asks whether there is etcd still reads the configuration.
- If all disks and the kits' sets are lost, the restored ring runs with older replicas. A replica that
  returns later with the newer set then spreads it without an entry N, so the new cluster [replays the best old Raft log](bugs/returning-set-drops-raft-log.md).
  The operator must repeat such a removal, like any command that a recovery undid. Taking the set from a bank was rejected: a bank could present one that is not yet in force.
- The archive key is never rotated, so a removed replica's kit still decrypts the archives.
- In random fault runs, all connections to an added or moved replica share one emulated link, so a fault on a bank does not cut them.

# Letting an etcd member back in

## Problem

Raft assumes that a member remembers what it acknowledged. `test_unsupervised_etcd_loses_acknowledged_entries`
commits 5 entries everywhere and 20 more on a bare majority, stops that majority, gives one of its
members an old or an empty disk, and starts it with the lagging members. etcd 3.4.23 reports a
ledger of 5 entries and no error, in all four cases (3 and 5 members, old and empty).

An old disk looks exactly like an intact one. So "B old, C lagging, A down" and "B intact, C lagging,
A down" cannot be told apart by B and C, so every start of a member needs a proof, not only suspicious
ones. The first design let the banks decide between the two. That was wrong: both must wait for A.
[acknowledged-entries.md](acknowledged-entries.md) has the rule that replaced it, with its proof.

## Options

Only the chosen design was built. The others were rejected by argument, so they have no numbers.

| Option | Why not |
|---|---|
| Remove the member, add it as a learner, promote it (the starting design) | It needs a quorum, so it does not cover a power cut. Between removal and promotion, 3 members are 2: if one of those dies, an intact majority of replicas has no etcd quorum. Two such replacements shrink the quorum of 5 to 2. |
| Start etcd freely and check the ledger afterwards | By then the forgetful majority has elected a leader, which overwrites the good member's log when it returns. Kept only as a second check. |
| A new etcd cluster at every cold start, seeded from the longest local log | An entry is acknowledged once it is in a majority of Raft logs, not of local logs. Making it so means writing a second consensus protocol. Kept for the operator's forced recovery, which admits loss anyway. |
| A counter outside the state directory | A restored machine snapshot rolls it back too. |
| A flag for the first start | An operator who lost every disk would pass it again. The banks already know whether a run is new. |
| Wait for every bank | One dead bank in 240 would block every restart. A majority plus a grace period does not. |

## Chosen

**With a live quorum, prove it and keep the seat.** The others commit one write while the member is
stopped. A majority that excludes it then holds everything that it ever acknowledged, and its amnesia
is as harmless as lag. It can restart empty under its old member id, so membership never changes. One
obstacle remains: the Raft leader remembers how much the member had, and a member that is told of a
commit index beyond its log panics. A leadership transfer resets that record, so one precedes the start.

The member always discards its data here, even if the disk looks intact. That gives one path for
intact, old, diverged and corrupt data, and trimming keeps the copy small ([ledger-in-etcd.md](ledger-in-etcd.md)).

**Without a quorum, compare the Raft logs outside etcd.** Starting a copy with `--force-new-cluster`
would drop the entries that the member does not know to be committed, which are the ones that matter.
Reading the WAL takes 90 lines. Comparing is not enough: if all members then start, the two bad ones
can still elect each other. So fewer than a quorum of the members that are behind may run, and every
election includes a best log. A property test checks that rule.

**If a replica is absent, ask the banks** (since removed). A majority of banks was meant as a
probabilistic proof, because each entry goes to about nine of them: with 10% of banks absent or
withholding, all nine are with probability 1e-9 (computed). The calculation assumed independent
failures, and that every entry reaches a bank. Neither holds.

**A forced recovery starts an epoch.** Without one, a bank's abandoned entry would close the ledger
again for ever, and could not be told from a new loss. The epoch is in every entry and in etcd's
cluster token, so a member of the old cluster cannot talk to the new one.

Since 0.5.0 a join takes a [new member id](member-ids.md) instead, and needs no transfer.

## What went wrong

- **An empty member could not join a cluster that was being founded.** Two members started as `new`.
  The third saw that they had a log, started as `existing`, and exited three times because the cluster
  version was not decided yet; the supervisor took that for corruption. A log of term 1 now counts as
  no log.
- **Wrong guess: discarding a corrupt member cures it.** A fault run on 3 replicas stalled for 180 s.
  One member had restarted with damaged bytes in its database, which etcd does not checksum, and
  its snapshots carried them to every member that rejoined. Our checksum caught entry 66 each time,
  and the empty replica discarded its member and received the same snapshot again. Now an entry that is
  corrupt in etcd is read from a peer's local log. After the fix, the same seeds ran 165 faults on 3
  replicas and 189 on 5, all aimed at replicas and etcd, with no stall and no violation.
- **Wrong guess: etcd always knows its members' names.** A long fault run crashed a rejoining replica
  in a loop, because the member list had no entry under its name: a name is empty until the member has
  published it. Members are now identified by peer URL first.
- **A stall that was not ours.** The first 5-replica run lost its quorum for good with TLS handshakes
  timing out on every member. It did not recur once the link emulator looked up connection owners faster.
- **Banks ignored a forced recovery until the leader appended something**, and kept verdicts and end
  layers under attempt ids that the new epoch reuses. Found by reading. An epoch now opens with its own
  record, and a bank drops that state when it sees one.
- **A real full disk** (a 300 MB tmpfs filled under the leader) moved leadership within the first 3 s
  and recovered 4.2 s after space was freed, but the status flickered to "1 of 3 replicas are up", from
  statuses not yet refreshed. A single replica said nothing at all. Admission now waits for one round
  of polls, and a failed write is in the status.
- **Two empty members hung at start, and nothing restarted them.** A 5-replica fault test stalled for
  180 s. Two members had joined 25 ms apart and never wrote a log line or a Raft log. The likely cause,
  not confirmed, is that each waited for the other's answer to etcd's start-up queries. The watchdog
  restarted a stuck member only while a peer had a quorum, and two further disk faults took that away.
  It now also restarts a member that has no Raft log, after a timeout with a random factor. The
  regression test freezes a starting member while no quorum exists.

## Still open

A member that receives a snapshot serves clients only 6.2 s later: its request to publish itself
appears to be applied inside the snapshot, and it waits out etcd's timeout before it retries. This
delays that replica's readiness and nothing else.

## The rules in detail, as of 0.5.0

[The manual](../docs/storage.md#starting-safely) has the outline.

Each member evaluates that comparison on its own database. So a replica trusts the length and the term, including its
own claim to lead, only once a majority of the members report the same. A member that a majority contradicts is
set aside and copied again. If only two of three are up and they differ, both wait for the third. One whose length does
not fit its own entries is set aside at once, so that it cannot send the third a snapshot. If a snapshot has already
spread too high a length, the replicas correct it (`etcd_length_repaired`): an append gives its entry and the length one etcd
revision, and a majority must find the same intact entry at that revision. Without such an entry, the ring waits for `replica recover`.

A replica does not report its log while its member is a Raft candidate, which may hold a vote that another disk has lost. If the
election stays open for five election timeouts, it restarts the member with its data (`etcd_restarting`).

A replica restarts a member that has made no progress for 7.5 to 15 s, but only if the other members
have a quorum without it, or if it has no log yet. Time during which the replica was paused, had
paused its member, or could not write `ledger.sqlite`, does not count.

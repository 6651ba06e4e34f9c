# Leadership, and what the ledger keeps in etcd

All figures are from a shared 32-core AMD EPYC machine with a load average of 40 to 90, on loopback.

## Failover without a lease

The next leader should append within 3 s of a crash, and a leader should survive a starved machine.

| Option | Assessment |
|---|---|
| An etcd lease, as in etcd's own election recipe | Not built. A new Raft leader renews every lease, so losing the replica with its member costs an election plus a whole lease. A short lease then expires whenever the holder is starved. |
| The leader writes a heartbeat key | Not built. It adds two synced writes a second to every member for ever, and lengthens the Raft log that admission has to read. |
| A term key that every append compares, and a failure detector outside etcd | Chosen. Safety comes from the comparison alone, so the detector may be wrong and may be fast. |

The detector counts failed calls, not seconds. A refused connection fails at once, so a crash is seen
after three polls (0.4 to 0.6 s), while silence takes 2 s. A follower that was itself stalled sees one
failure, not a long silence. It also asks whether any other replica still reaches the leader; without
that, one broken link would pass leadership back and forth. A leader outlasts a stall of all members
(an election, a slow disk) for up to 10 s, since nobody else could lead then either.

That was not enough on separate machines. After a partition healed, two replicas took the term from
each other about ten times a second: etcd had reconnected while the status calls were still in TCP's
retransmission backoff, and the returning replica, which reached nobody, found nobody to object. A
takeover now needs answers from a majority. Any two majorities share a replica, which objects. Waiting
a timeout after each new term, the other candidate, would only have slowed the exchange down.

Seconds from `kill -9` to the first entry applied after a new leader is elected; 3 replicas, 5 banks,
25 samples each:

| Killed | Median | Maximum |
|---|---|---|
| The replica (its member follows) | 0.64 | 1.76 |
| Only its etcd member | 0.45 | 1.49 |
| Both | 0.81 | 1.97 |

With 3 replicas, their members, 5 banks and 12 busy loops pinned to 2 cores, 277 turns in 120 s had no
change of leader. Polling costs about 4% of a core for each idle replica, and as much for its member.

A replica talks only to its own member. Failing over to another's would save the turn in progress when
only etcd dies, but a replica could then read from a member that nobody has vouched for.

## A local copy of the ledger

Each replica copies committed entries into the same SQLite log that a single replica uses. That costs
a second sync for each append, and gives reads without a quorum, a backup that needs no etcd, a source
for a forced recovery, and a check on etcd's content.

| Append | Median | p99 |
|---|---|---|
| SQLite alone, 12 KB | 0.8 ms | 7.9 ms |
| 3 replicas, 12 KB, three runs | 8.4, 12.1, 13.7 ms | 30 to 41 ms |
| 3 replicas, 1 MiB, three runs | 29, 59, 82 ms | 50 to 113 ms |

The three replicas shared one event loop in this benchmark, which inflates their figures.

## Bounding etcd

An append-only ledger has no old revisions, so compaction alone frees nothing, and the 8 GiB quota
would end a run. Once every replica has a copy, the leader can delete the entry. After 12,000 entries
of 12 KB and 30 of 1 MiB:

| | Member's private memory at 6,000, 9,000 and 12,000 entries | Its directory |
|---|---|---|
| Everything kept | 196, 231, 248 MB | 355 MB |
| Trimmed, automatic compaction | 208, 242, 255 MB | 426 MB |
| Trimmed, compacted at each trim | 176, 178, 179 MB | 229 MB |

The second row was a wrong guess: etcd compacts every five minutes, longer than the benchmark ran.
What remains is mostly Raft's own log. The price is that an empty replica reads old entries from a peer
through Python: it opened this 171 MB ledger after 12.3 s, against 7.6 s when etcd held everything
(one run each).

## Restarting

Folding an entry took 0.48 ms with its signatures verified and 0.05 ms without (536 entries, 5 banks).
A replica therefore skips the signatures of entries that its own checksummed log held at the start,
and checks only their hash chain. The time still grew with the ledger, until the
[snapshot of the fold](replica-restart.md).

The first version was ready only once it had every checkpoint file, which is gigabytes a lap. It now
needs the newest keyframe and the deltas after it, and fetches the rest in the background.

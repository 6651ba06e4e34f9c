# Never losing an acknowledged entry

## Problem

The [first admission rule](etcd-recovery.md) let a majority of replicas restart without the rest if a
majority of the banks showed no entry that those replicas lacked. That treats "no bank has it" as "it
does not exist". Two histories on 3 replicas break it:

- C stops. The banks are cut off. An operator flags a release, and the command exits 0. A stops, B's
  disk is emptied or restored, and B and C start. No bank has seen the flag.
- The same with an accepted checkpoint, whose witnesses are down while a majority of the banks is up.

`tests/faults/test_acknowledged_entries.py` runs both with an old and with an empty disk. At aef1d4a,
B and C served the state without the entry in all four cases. The old journal entry had computed a
probability of 1e-9 for this. It assumed that banks fail independently, but one network outage takes
them all, and an operator's command needs no bank to commit.

## What can be proved

Let there be n replicas and a quorum q. A committed entry was on q Raft logs. A replica that has
restarted may have an old disk and cannot know it, so it can show that an entry exists, never that none
does. The same is true of a bank.

1. **Some bound on damage is unavoidable.** If q disks may be old at once, then after a power loss no
   observation separates "all intact" from "the q holders are all old". Resuming without an operator
   therefore needs the assumption that at most q − 1 replicas are damaged at a time. We assume exactly
   that and no more.
2. **Under that bound, one absent replica is already too many.** With a absent and s restarted
   replicas, an entry can be missing from all that are present if a + min(s, q − 1) ≥ q. So either
   a = 0, or a + s < q. For odd n the second case means that q members never stopped. They have a
   quorum of their own and can prove it by committing a write.

So for 3 and 5 replicas the two proofs, a running quorum or every replica, are not merely sufficient.
No rule that reads only Raft logs can resume in more cases. In particular, "power loss, and A stays
dead" must wait even if B and C are intact: to them it looks exactly like the first history above.

## Options

| Option | Assessment |
|---|---|
| Keep the banks, and make them better witnesses (acknowledge a command only once a majority of banks has stored it) | Not built. An operator could then not flag while banks are cut off, which is when it matters, and 10% of the witnesses lie. |
| Wait only after an *empty* disk | Not built. It passes the reported case and loses the same flag with an old disk. |
| Detect an old disk by inode numbers or change times | Not built. A block-level snapshot preserves both. |
| A counter in the kit directory | Not built. A machine snapshot rolls it back too, and a kit may be read-only or copied. It would catch some old disks, but as a proof it is worth nothing. |
| Assume at most 1 damaged disk of 5 | Not built. 4 of 5 could then resume after a power loss, but 5 replicas would tolerate no more damage than 3. |
| Record an in-sync set, as Kafka does, or remove a long-absent member from etcd | Not built, and the only option that safely waits less: once B and C have committed "A is out", every later entry is on both, so they may restart without A. It does nothing for a power loss of a healthy cluster. It needs either a second acknowledgement protocol or reconfiguration that is correct with old disks. Build it if operators do run with a dead replica for weeks. |
| A running quorum, or every replica | Chosen. |

Banks remain as a veto. That is free, and it catches losses beyond the bound.

## The argument

Invariant: **every quorum of running members contains a log with all committed entries**, so every
Raft election is won by such a log. Raft maintains it while members remember. Stopping a member removes
quorums, and a disk changes only while its member is stopped. So only a start can break it:

- **Join.** The others commit a write while this member is stopped. A quorum that excludes it then
  holds every entry that it ever acknowledged, so its empty log is no worse than a lagging one.
- **Resume.** Every replica reports the end of its log. Of the q holders of an entry at most q − 1 are
  damaged, so one has it, and by Raft's leader completeness so does the log with the highest (term,
  index). Members with such a log may start. At most q − 1 others may run, so every quorum has a best
  log. If q replicas visibly lack a log, the bound is known to be broken, and the ring waits.
- **Found an epoch.** The operator has accepted the loss. A process that was present at that moment has
  acknowledged nothing in the new epoch's etcd cluster, so it may start once without a proof.

Writing this down found four more faults, none of which had been reported:

- **Statuses are old when they are used.** C reads that all logs are equal and is delayed. A and B
  commit, B loses its disk and is admitted as the one lagging member, and then C starts, believing that
  it has a best log. Now a member first *announces* its start, then polls again, and gives way to any
  other lagging member that has announced. Of two that race, at least one sees the other. A running
  peer's log position counts only if it was read after the announcement.
- **A joining member was counted on just before it deleted its log.** It now reports no position
  until it has.
- **A forced recovery was a flag in `epoch.json` that peers copied.** A replica that stopped just after
  adopting it could return much later and waive the proof for everyone. The waiver is now a list of
  process nonces, in memory only.
- **A single replica with a corrupt ledger kept the intact prefix and asked the banks.** That loss is
  known, not suspected, so it now leaves a marker and waits. So does a restored backup.

One consequence needed its own file. A join empties the member on purpose, so a power loss during a
join plus one really empty disk showed two empty logs of three, and would have waited for an operator
although only one disk was damaged. `etcd.discarded` tells the two apart.

### What the argument leaves out

- A damaged member also forgets its Raft *votes*. That matters only if a candidate holds such a vote
  but has written nothing as leader, and stays frozen in that state during the voter's whole restart.
  The models assume that terms are unique. The case was [reproduced and closed](bugs/forgotten-raft-vote.md) later.
- A snapshot that includes a process's memory, or two machines running one replica. Both [lose an entry](bugs/old-log-without-admission.md).
- With every disk empty, nothing separates a first start from a total loss except the banks. That is
  beyond the bound, and the new ledger has nothing to serve.

## Checks

All three models call the real `decide_start`.

| Check | Real rule | A majority suffices | All members start | No announcement |
|---|---|---|---|---|
| Every reachable state of 3 replicas, with unlimited crashes and one new entry (`tests/admission_search.py`) | No loss in 333,232 states | Loss | Loss | Loss |
| 1,000 seeds of 600 random steps, 3 replicas: seeds that lose an entry (`tests/admission_model.py`) | 0 | 127 | 265 | 0 |
| The same, 5 replicas | 0 | 6 | 23 | 0 |

Wrong guess: that random interleavings would be enough. They never found the missing announcement, even
with long pauses, and the search finds it in a second. The first search kept both peers' statuses in
every state and was stopped after 14 minutes. Deciding as soon as the second status arrives loses no
behaviour and takes 17 s. With two new entries there are 1,012,896 states, also without a loss.

The third check gives 2 to 5 replicas every combination of current, lagging, old and empty disks within
the bound, and requires all of them to resume without an operator.

With real processes and faults aimed only at replicas and etcd, 3 replicas took 132 faults (20 of them
lost data) over 473 accepted checkpoints, and 5 replicas 156 (24) over 456, with no stall and no
violation.

## Cost

Seconds, as the median (maximum) of 9 alternating runs of 3 ledger-only replicas on loopback, at a load
average of about 80:

| Event | aef1d4a | Now |
|---|---|---|
| Leader killed, until the next append | 0.74 (0.95) | 0.68 (0.79) |
| One replica restarts, until it has caught up | 0.36 (0.44) | 0.46 (0.64) |
| All restart, until the next append | 0.63 (0.88) | 0.94 (1.04) |
| Two restart, until the next append | 0.56 (0.90) | 2.56 (2.95) |
| First start | 0.84 (2.80) | 1.20 (1.34) |

The rule adds only the marker file to a single restart, which takes 2 ms. "Now" also includes the check
of the cluster's etcd version before a join, which was not timed by itself. The announcement costs one
poll of 0.2 s. A surviving member reads its position only after each 1 s read timeout, and the rule
waits for that twice, which is the 2 s in the fourth row.

The real price is availability. These resumed before and now wait: a power loss after which one replica
stays down, a restart while the other replicas have no quorum, a first start without every replica,
and a restored backup. `test_intact_majority_resumes_while_the_leader_stays_dead` asserted the unsafe
behaviour, and was replaced by its opposite.

Deleted: the banks' repeated reports (closing every stream to make them reconnect), the timer after a
majority of reports, and the stored waiver.

## Torn records

The argument assumes that a member starts with the log whose end it reported. The reader checked no
CRC, so a record that was zeroed from a sector boundary still parsed. Its member claimed a best log,
etcd truncated the record, and with one old disk two members without entry 6 formed a quorum. The
reader now verifies the chained CRC-32C, as etcd's `wal/decoder.go` does. Reading `wal.go` showed a
second overcount: `ValidSnapshotEntries` ignores a snapshot beyond the stored commit index.

The random model now tears half of the crashes of running members, and reads such a log with the real
reader. Of 1,000 seeds, 0 lose an entry on 3 replicas, and 10 if a torn record counts. On 5 replicas
it is 0 either way, so that run is no evidence about torn records.

## A forced recovery

`recover` continued from the longest `ledger.sqlite`, but an entry is acknowledged once it is in a
majority of *Raft* logs. With both followers paused and their etcd running, a flag was in all three
logs and was lost.

| Option | Assessment |
|---|---|
| Restart the old etcd cluster without the absent replicas, and read it | Not built. A recovery must also work when that cluster cannot form, so this needs a timeout after which entries are dropped. |
| Start a copy with `--force-new-cluster` | Not built. It drops what the member does not know to be committed. |
| Each survivor copies its own Raft log | Unsafe. A deposed Raft leader can hold another entry at the index of an acknowledged one. |
| Each copies its database, and only a best log is replayed | Chosen. It reads files and starts no process. |

The database is needed because entries that arrived in a snapshot are not in the WAL. It is searched
for our keys, without a bbolt parser: every value has our checksum, and one on a free page was also
committed. The WAL also holds the appends of deposed leaders, which failed their comparison, so the
replay follows `head/term`.

Wrong guess: that only the best log's replica needs to read its database. A replica that had lost its
WAL tied with an empty one, which then founded the epoch without the entries.

## Stopping a healthy member

Since a stopped member needs a proof, stopping one while a replica is down blocks the ring. The
watchdog did so after a pause, from a peer's outdated status, and when SQLite could not grow. It now
counts at most 2 s between checks, ignores failures of SQLite, and stops a member with a log only if a
quorum of *other* members works. One 16 s pause of real processes did not trigger the old fault, so
two tests set the clock and the outdated status directly.

That was not enough on a real full disk (a 300 MB tmpfs, 20 s, one of three replicas down). With one
append the ring resumed, but with 40 etcd itself exited, and the ring still waited after space was
freed. A running replica now reads the log's end just after such an exit, and resumes the member if it
is unchanged. All 40 appends then completed. This assumes that nobody replaces `etcd/` under a running
replica between etcd's exit and that read.

Five replicas with one absent and two restarted must keep waiting: a + min(s, q − 1) = 3 = q.
`test_five_replicas_with_one_down_may_restart_only_one_at_a_time` builds that history within the bound.

## The test that failed once

`test_unsupervised_etcd_loses_acknowledged_entries[5-empty]` had failed once, and no log was kept.
Reading suggested three causes: an etcd cluster version that was not decided yet when the empty member
asked for it, a cancellation that gRPC swallows, and a port collision. The test was then run 351 times
at aef1d4a, 6 to 8 at once on 3 cores, keeping every failure. Two failed, both from
`find_free_address`:

- It gave two replicas of one cluster the same port. The chance is 10 in 7,333 for 5 replicas, and 3
  for 3.
- It gave the port of a stopped replica to another process's cluster. etcd then exited with `address
  already in use`, and the test waited for a quorum until its timeout.

A TCP port looks free until its server binds it, and again whenever the server is stopped, which this
test does to five servers. `simulate` had the same fault. The function now keeps the UDP port of the
same number bound as a reservation that every process can see. `test_simulation_ports.py` fails without
that, and 367 runs of the original test passed with it (at 2 in 351, weak evidence by itself). Nothing
was specific to an empty disk, and neither of the other two guesses ever showed.

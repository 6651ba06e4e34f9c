# A new etcd member id for each join

## Problem

Admission happens when a member starts. Two cases had no start, and lost an acknowledged entry with one bad replica of three
([how they showed](bugs/old-log-without-admission.md)): a replaced machine that still ran and returned, and an `etcd/` that was swapped
as etcd exited on a full disk. A join also needed a transfer of the Raft leadership, and so the Raft leader's client port.

## Options for the replaced machine

Only the chosen one was built.

| Option | Assessment |
|---|---|
| A nonce for each join in an etcd key, checked at each read | It stops the old machine from confirming a read, but not from voting. Its vote elects a leader without the entry, which then overwrites the other holders' logs. |
| A TLS certificate for each join | etcd reads its trusted certificates once, so each join would restart every other member. |
| Change only the old member's peer URL | The old machine opens its own connections, and those are accepted by id. |
| Remove the member and add a new one | Chosen. etcd refuses every message of a removed id. |

[The first design](etcd-recovery.md) had rejected this for three reasons, and each needed an answer.

- **Two joins at once shrink 5 members to 3, and the quorum to 2.** etcd has no conditional membership change, and a lock with a timeout fails
  when its holder is only paused. So a replacement is stored in etcd with a compare-and-swap, and the next one first completes it. A removal names a
  member id and an addition a URL, so a delayed copy of either changes nothing. At most one member is missing at a time.
- **Between the two changes, 3 members are 2.** Their quorum is still 2, and the missing replica's member is stopped anyway. With an even count a removal would lower the
  quorum, so there the new member is added first.
- **It needs a quorum.** Without one, an empty member used to resume under its predecessor's id, which is the documented case "one is lost, another restarted".
  It now waits for the members with a log and joins them, unless too few of them can run.

## What else it needed

- etcd's `strict-reconfig-check` refuses an addition while any member is down, so it is off.
- An old disk now usually holds a removed id. etcd then exits with code 0, which did not count as a crash, so by the admission order that member
  would have kept another lagging one from starting for ever. Its data is now set aside at once.
- Wrong guess: that each addition gets a new id. etcd derives it from the URL and the time in seconds. A second join within one second got the id that it had
  just removed, and each retry completed that replacement and removed its member again; a test waited 60 s. A join that completes its own replacement now keeps that member.
- The old machine would join again at once, and the two would evict each other for ever. So a replica whose member was removed waits until a peer calls it,
  which happens only at the machine that has its address.
- The control `test_unsupervised_etcd_loses_acknowledged_entries` stopped losing entries with an old disk, because it restarted the replica after the copy.
  It now copies the disk of a paused member.
- If a replica died between its two changes, and another lost its disk, the ring waited for `replica recover`: both empty members had one member too many
  in `initial-cluster`, and the one that was no member kept the other from starting. A random fault run hit that. An empty member now takes the list from
  a running peer's peer port, which answers without a quorum, and one that is not listed ranks last in the admission. The quorum's size is unchanged.
- etcd learns that its id was removed only by reaching a peer. In another such run an old disk knew only a moved peer's old address, ran for ever, and kept the third
  member from starting. After 5 heartbeat timeouts without a quorum, a lagging member now looks for its id in that list, and stops if it is absent.

## The swapped directory

The replica remembers the highest ledger length that its member has reported, through the watch, a read or its own append. A member restarts without admission
only if its Raft log or its database reaches that length. Polling etcd's commit index was the alternative: it costs calls and lags by its interval.

## What each change gains

| Change | Test that it makes pass |
|---|---|
| New ids | `test_entry_survives_a_running_copy_of_one_replica`; a rejoin without the Raft leader's client port, since a new id needs no transfer |
| An empty member waits | `test_empty_member_resumes_only_if_too_few_members_with_a_log_can_run` |
| The reported length | `test_entry_survives_an_old_log_from_just_after_a_full_disk_exit` |

## Cost

Seconds as the median (maximum) of 9 restarts of 3 ledger-only replicas on loopback, alternating the two commits on an idle 32-core AMD EPYC machine:

| Event | 9c03635 | New ids |
|---|---|---|
| One restarts, until it has caught up | 0.37 (0.41) | 0.37 (0.40) |
| Two restart, until the next append | 2.08 (2.48) | 2.11 (2.52) |
| All restart, until the next append | 0.78 (1.09) | 0.74 (0.93) |

## What remains

- A process that is restored with its memory, and a copied disk that resumes beside its running original, are in the threat model.
- The watch reports an entry a moment after the member has acknowledged it. A swap for a copy that lacks only that entry, with etcd's exit in the same moment, passes.
- A moved member that resumes with its log keeps its old peer URL until its next join. Its peers then reach it only over the connections that it opens.

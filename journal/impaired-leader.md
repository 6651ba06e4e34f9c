# A leader that ran but could not work kept its term

**Found by** independent fault tests of the ledger (`ledger-leader-cut-from-banks`, `ledger-leader-disk-hang`, and firewall
rules on the replica port). In each case the fault stopped the turns, or the experts, for as long as it lasted.

## Cause

A follower took over only from a leader that was silent or had given up. These leaders still exchanged statuses:

- One that no bank reached waited for the banks without a limit.
- One whose write to `ledger.sqlite` hung held the lock that the only task able to end its term waited for.
- A call in either direction counted a peer as reachable. With inbound calls blocked no receipt arrived, and with
  outbound calls blocked no expert was stored on a majority.

## Fix

Each replica reports one bit, whether it is impaired in one of these ways. A follower replaces the term once the leader
was impaired, and it was not, in every check for three heartbeat timeouts. Admission and the fencing of appends do not
read the bit, so a wrong one can cost a turn but no entry.

| Option | Why not |
|---|---|
| The leader resigns | It must then refrain from claiming again, and the peer may be unable to lead. A follower that claims has shown that it can. |
| A deadline on `_check_ledger` | Copying a long ledger takes longer than any deadline, and slow disks everywhere would end every term. |
| The replica with the most banks leads | One bank could force a takeover by choosing where it connects. |
| Count banks that miss heartbeats as absent | Only the leader sends heartbeats, so frozen banks would make each follower look healthier. |

## Tests

`tests/integration/test_impaired_leader.py` and `tests/unit/test_replica_health.py`. On real processes, with default timeouts:

| Fault at the leader | 0.3.0 | Now |
|---|---|---|
| Packets to and from banks dropped | No takeover in 190 s | 3 turns after 27 s, most of it gRPC's keepalive timeout |
| File system of `ledger.sqlite` frozen | None in 60 s | 3 turns after 8.5, 8.5 and 8.7 s |
| Followers' calls dropped | None in 60 s | Takeover after 9.4 s |
| Its calls to the followers dropped | None in 60 s | 8.1 s |
| Every inbound connection dropped | None in 60 s | 9.3 s |

The original disk script passed 40 of 40 freezes, which showed nothing: each stopped etcd first, and none took 5 s.
The row above has only SQLite on the frozen file system.

## Cost

One field in the replicas' statuses. `status --wait healthy` waits while any replica is impaired and another is not.
A leader that has [enough banks for the votes](bugs/leader-lacks-voting-banks.md) keeps its term, and skips their turns. So does one whose disk is
slow, as long as each operation ends within 8 s.

## The rules in detail, as of 0.5.0

[The manual](../docs/storage.md#leadership) has the outline.

Replicas exchange their status five times a second, padded to 1,500 bytes to expose a path with too small an MTU.
One exchange in 5 s is padded to the machine's largest MTU, up to 9,216 bytes, to expose dropped jumbo frames.
A follower replaces `head/term` when the leader
says that it no longer leads, or when three calls in a row to the leader have failed at a majority of the
replicas, itself included. A refused connection fails at once, and silence after a third of
`heartbeat_timeout_seconds`. A leader steps down when its member loses the quorum. There is no lease,
and no rule compares the clocks of two machines. Every 10 s, a follower brings its copy of the vetting's calibration up to
date, so that it can open a turn as soon as it leads.

Each replica also reports its worst *impairment*, by the work that it could not do as the leader:

| Severity | It could not | While |
|---|---|---|
| 3 | Append | An operation on `ledger.sqlite` has taken over `heartbeat_timeout_seconds`. |
| 2 | Complete a turn | No majority both calls it, receiving its replies, and can write to `objects/`, or too few banks are connected to it to pass a turn or a panel vote that the turns wait for. |
| 1 | Store an upload, or fetch a peer's object | It cannot write to `objects/`, or lacks calls both to and from a majority. |

A follower takes over once its severity has been lower than the leader's for three `heartbeat_timeout_seconds` without a
break. If they are equal, the leader stays. While any replica reports a write error in `objects/`, each tests its own
with a temporary file once a second. A write that has taken over 10 s, plus 1 s for each 4 MB, counts as an error until it completes.

A follower also replaces a leader on a **slower machine**. Every 30 s, each replica times four training steps on random rows: the leader
during a vote, and a follower during a turn. A follower without an impairment takes over (`leader_is_slow`) once it has made 5 such probes under one leader,
if the median of that leader's last 5 is at least 30 ms a step and 1.5 times its own. Each term that it has held doubles its 5, up to 320.
If the leader dies, a follower that is as much slower than another waits 1 s before it claims the term.
A follower therefore holds the trainer's memory too. Nothing is timed below 1M parameters, on a GPU, with local turns, or if all replicas have one host.

A leader has a *link outage* when it loses over half of its connected banks, with any trainer and at least two, within
`heartbeat_timeout_seconds`. It sends heartbeats to idle banks too while the trainer and another bank are late. For five such timeouts, or until a turn is sealed, it skips no bank, and a broken turn is `interrupted`
and counts as no miss. A second outage before a turn is sealed gives it severity 2 for that time.

So do turns refused as `timeout` from more than a tenth of the banks, and at least two, without a sealed turn between them
(`slow_link_suspected`), since the leader's own link may be slow. They still count as misses, and the count of banks starts again.
A requeued turn is not counted, since it stays owed and a new leader would repeat it at once.

One follower can keep etcd's Raft leader in place although the other members do not reach it. So its replica transfers
the Raft leadership once no majority of the replicas has read the head for three `heartbeat_timeout_seconds`, and doubles
that wait for each further transfer.

With too small an MTU, a Raft leader's heartbeats arrive and its entries do not. No write commits, and a transfer fails,
since it needs a follower with the whole log. So once the replica has lacked calls both to and from a majority for three
`heartbeat_timeout_seconds`, or some replica's appends or claims have failed for as long, it tries a write.
If that does not commit in 2 s, it pauses its member with SIGSTOP for five
election timeouts (3 s by default), and the others elect a Raft leader. A pause doubles the wait as a transfer does, and the
wait shrinks again while entries commit under another Raft leader. After failed appends alone, it pauses only if a read succeeds while
etcd's commit index stays the same, which tells this fault from slow disks.

etcd's election timeout follows `heartbeat_timeout_seconds`. Raise that setting
if the round trip between replicas exceeds about 60 ms.

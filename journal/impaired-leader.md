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
A leader that has [enough banks for the votes](leader-lacks-voting-banks.md) keeps its term, and skips their turns. So does one whose disk is
slow, as long as each operation ends within 8 s.

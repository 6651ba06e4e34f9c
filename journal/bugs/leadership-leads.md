# Three leads on leadership and recovery

**Found by** independent reviews of earlier fixes. All three reproduced.

## A damaged `head/` value spread through an etcd snapshot

**How it showed.** Three real members: one is down for 7,000 writes, and a bit flips in the Raft leader's database. The
absent member returns through a snapshot of that database, and the two outvote the intact one, which is set aside.

| Damage | Result before |
|---|---|
| Term | Spread, and harmless: the next claim replaces it |
| Lower length | The entries were published again from `ledger.sqlite` |
| Higher length | Every replica waited for an entry that never existed |

**Cause.** A snapshot's copy counted as an independent vote, and two members that differed both kept running.

**Fix.** A member that differs from another, without a majority either way, compares its length with its own last entry
key, and is set aside if they do not fit. An intact ring makes no further call.

If the bit flips during a power loss, the snapshot is sent before etcd answers any read: 8 of 8 runs stalled with this
fix. That needed [another](damaged-length-after-power-loss.md).

**Tests.** In `test_etcd_head_damage.py`: the two with `snapshot` in their names, and
`test_member_with_a_damaged_length_is_discarded_without_a_third`. Wrong guess: that a transaction's comparison sees what
a read sees. With a damaged key it did not, in 1 of 3 cases, so the check reads the length.

## A deposed leader took a verdict

**How it showed.** With real etcd members, the handlers of a replica whose term had been replaced acknowledged or refused
a verdict. A bank sends it only once for each snapshot, so the successor waits for its timeout. The whole sequence was not
shown on real processes, where the window is under a second.

**Cause.** The handlers answered from memory. A bank also called whichever replica had sent the last snapshot first.

**Fix.** A leader counts the verdict, then confirms its term with a linearizable read before it answers, for experts
too. A later leader sends a new snapshot, which makes the bank send again. The bank calls the replica that it follows.
That change alone is not enough: a bank cannot order two leaders until the successor appends. Receipts are repeated anyway.

**Tests.** `test_deposed_leader_verdicts.py`, `test_snapshot_of_a_deposed_leader_does_not_redirect_calls`.

**Cost.** One read of the head for each verdict, after it is counted. With 3 replicas, 6 banks and the tiny model on 4
shared cores, alternating runs of 20 s had 55, 53 and 57 turns without it, and 49, 50 and 55 with it: about 25 ms a turn.

## `status` asked for obsolete commands

**How it showed.** After a forced recovery, the operator flagged the checkpoint with another reason and rotated to newer
keys. `status` kept asking for both lost commands, which the ring would refuse.

**Cause.** It looked only for the command's id.

**Fix.** For an admission, a rotation or the flag of a checkpoint, it asks a replica to plan the command, and omits one that
is in effect or refused. Planning now validates a flag, since only a replica has the archive. Other commands stay listed: a
lost `resume` is needed again once the lost `pause` before it is repeated.

**Test.** `test_status_omits_lost_commands_that_later_ones_made_obsolete`, on real processes.

# A forced recovery with a slow clock lost to an earlier one

**Found by** a review of [the rule for epochs](epoch-number-reused.md), and then by an in-process test with real etcd members.

**Symptom.** b and c recovered from an old backup with a clock that was a day behind. c then lost its disk, and took the higher, earlier epoch from the returning a. b saw a majority in that epoch and abandoned its ledger.

**Cause.** Any replica that had adopted the number counted towards the majority, although an empty one adopts every number.

**Fix.** For ledgers that do not descend from each other, a replica needs one of two proofs:

- A peer has a running quorum in the higher epoch. A later recovery would have stopped a majority of those members, and they cannot start again without every replica.
- A majority have a Raft log of that epoch, and its number lies between the time of the replica's last entry and its present clock.

Otherwise it waits for the operator. The first proof alone needs no clock, but a restarted majority and a returning replica would then always wait for one.

**Tests.** `test_recovery_order.py`: `test_empty_replica_gives_an_earlier_epoch_no_majority` and `test_slow_clock_gives_up_no_ledger_for_a_majority_of_old_disks`.

**Cost.** With a wrong clock, a cold start can wait for `replica replace` where it used to continue.

**What remains.** The second proof is wrong if a replica of the later recovery gets a disk of the earlier epoch back, and the slow clock passes the earlier recovery's time before the next entry. The disks and clocks are then exactly those of a replica that missed a recovery.

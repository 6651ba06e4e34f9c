# A recovery from a backup reused an epoch number

**Found by** an independent test of the ledger (`ledger-epoch-number-reused`), in 2 of 2 runs, and 3 of 4 with a restart.

**Symptom.** The ring was in epoch 2, and its backup in epoch 0. Two replicas lost their disks while r1 and the banks
were down. The restored pair founded epoch 1 and acknowledged the removal of a bank. When r1 returned they adopted its
epoch 2 and archived their ledgers. With equal numbers, two histories shared an etcd cluster token.

**Cause.** An epoch was a count, and a backup cannot count what happened after it. Banks and replicas both took the
higher number for the later recovery.

| Option | Assessment |
|---|---|
| Wait for a majority of the banks | Prevents repeating flags before banks connect, and the banks' disks may be old too. |
| A random identifier beside the count | Tells two epochs apart but does not order them. Banks that saw epoch 2 would still stop epoch 1, and it changes the entry's format. |
| The clock alone | Orders recoveries, but one wrong clock would again lose entries. |
| The clock, and a check that does not trust it | Chosen. |

**Fix.** The number is the Unix time in milliseconds. If a known epoch is not below that, it is that epoch plus a random
increment. A replica adopts a higher number only if it took part in that recovery, or its log is empty, or the peer's
log contains the first entry of its own last epoch, or a majority of the replicas are in that epoch. Otherwise it waits
for the operator. The check compares entries, so it also holds for the small numbers that 0.3.0 stored. Two histories
with one number are [a fork](restored-ledger-discarded.md), and wait too.

**What remains.** The rule about a majority is wrong only if the clock of the later recovery was behind the time of the
earlier one, *and* one of its replicas then gets a disk of the earlier epoch back or loses its own. 0.6.0 [narrows that rule](slow-clock-loses-recovery.md).

**Tests.** `test_recovery_order.py`: `test_returning_replica_adopts_a_recovery_from_an_earlier_backup` and, with a clock
that is a day behind, `test_higher_epoch_number_alone_abandons_no_ledger`.

**Cost.** Epoch numbers are no longer consecutive. No format changes. A recovery with a wrong clock needs a
`replica replace` on the returning replica, and a second `replica recover` if banks have seen the higher number.

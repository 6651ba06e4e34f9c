# An idle bank did not resubmit its expert after a forced recovery

**Found by** an independent test of the operator's tools (`operator-idle-bank-misses-recovery`).

**How it showed.** A complete run of 12 banks was restored and recovered while the banks ran. 8 banks sent their abandoned
experts again. The other 4 had not after 150 s, and `status` gave no warning.

**Cause.** A bank learnt the epoch only from a snapshot, which only the next few banks get. A bank whose first snapshot
was of the new epoch saw no change either.

**Fix.** A leader sends an epoch other than 0 to every session, when its term starts and when a bank connects. The bank
compares its budget with the ledger whenever that number changes.

| Option | Assessment |
|---|---|
| A snapshot for every bank | Each bank would count as needed for a moment, and start to download the tip. |
| Update after each reconnection | It depends on a recovery closing a stream, and on the ring being unavailable by then. |
| One event with the number | Chosen. |

**Tests.** `test_idle_banks_resubmit_the_experts_that_a_forced_recovery_abandoned`,
`test_leader_sends_the_epoch_to_banks_that_connect_before_and_during_its_term`.

**Cost.** One more kind of `FollowEvent`, which a bank that does not know it ignores. After a recovery, each start of a bank
reads the ring state once more.

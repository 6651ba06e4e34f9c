# A leader whose large packets were dropped kept its term

**Found by** an independent fault test (`ledger-leader-cannot-send-deltas`), in 3 of 3 runs. With its packets of 1,400
bytes or more to the followers dropped, no turn got its receipts in the 190 s observed.

**Cause.** Replicas judged a link by their statuses, which were smaller than a packet. Deltas are not.

**Fix.** Statuses are padded with spaces to 1,500 bytes, so the fault fails them too and the usual takeover follows. A
timeout on receipts was the other option, but a large delta on a slow link would then cause a needless takeover.

**Test.** `test_follower_replaces_leader_whose_large_packets_are_dropped`. The find and its control pass.

**Cost.** 120 kbit/s in each direction between two replicas. A path that drops only jumbo frames is not detected.

**Later.** The same fault at etcd's Raft leader needed [another fix](raft-leader-cannot-send-entries.md).

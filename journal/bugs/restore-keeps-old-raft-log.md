# A restore kept the Raft log of an earlier epoch

**Found by** an independent test of backup and restore. A replica that had missed a forced recovery got the newest backup. All
three replicas were then up, and the ring never started: etcd reported a cluster ID mismatch.

**Cause.** `restore` now adds to an existing ledger. The replica took its epoch from the added entries, so it never left the old
one, which is when it discards `etcd/`. Its old log, at term 6, then outranked the peers' logs at term 2.

**Fix.** Before it adds entries of a later epoch, `restore` moves `etcd/` to `etcd.previous-epoch/`. The replica is then as after
a restore on an empty disk. Doing it at the start instead would also discard a current log whenever `epoch.json` is lost.

**Test.** `test_restore_archives_a_raft_log_only_if_it_is_of_an_earlier_epoch` in `tests/unit/test_replica_backup.py`.

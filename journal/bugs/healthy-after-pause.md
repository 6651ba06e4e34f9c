# A replica was healthy just after a pause

**Found by** an independent test of the operator's tools (`operator-healthy-after-pause`).

**Symptom.** A follower was frozen for 200 entries. As it resumed, `status --wait healthy` exited with 0, while it lacked 109 of
the leader's 280 objects.

**Cause.** A replica counts only the missing objects of the entries that it has applied, and the condition never compared lengths.
`ringvet_is_ready` used the same report.

**Fix.** `healthy` needs every replica to have the length of a linearizable read, in the same epoch: a replica that slept through a
forced recovery can have a longer, abandoned ledger. The replicas are asked 0.5 s after that read, so that the followers of a busy
ring qualify. A scrape makes the replica catch up for at most 2 s, and the metric is 0 if it cannot.

**Rejected.** Keeping the first length as the target: after an hour's wait for one replica, another that was frozen for 50 minutes
of it would pass.

**Tests.** `test_healthy_condition.py`.

**Cost.** `--wait healthy` takes at least 0.5 s. A scrape reads etcd once, and takes up to 2 s without a quorum.

# A bank's first download failed at every replica, long after a partition

**Found by** a full-size deployment of 240 banks. Up to 15 minutes after a partition of 45 s, 12 banks' first download failed at all three replicas with `Connection reset by peer`. The job logged `job_failed` and was repeated.

**Cause.** A replica pings every connection, and closes it after 20 s of silence. A client pinged only while it had a call open. So it kept its idle connections for downloads, of which the replicas no longer knew.

**Fix.** Clients ping idle connections too. A healthy one costs nothing more, since the replica's ping restarts the client's timer. Replicas of 0.5.0 permit such pings. etcd does not, so its channels send none.

**Test.** `test_client_closes_a_partitioned_idle_connection`.

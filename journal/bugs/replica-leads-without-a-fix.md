# Two leads on replicas that led to no change

## A follower exited without a message

**Found by** an independent test with write errors and repeated SIGSTOPs, once, in the second in which the script's shell exited.
The exit status was not recorded.

**Not reproduced** in three runs of 240 s with that script, in a session of their own, with pauses of up to 3, 30 and 200 ms and about
3,900 ledger entries each. `run_replica` never returns, SIGTERM and SIGINT log `stopped`, and an exception is printed. The log has neither,
which leaves another signal or an abort in native code. The product is not ruled out.

## A failed etcd check parses the Raft log

**Found by** a reading of `_handle_failure`.

Two full synthetic segments, 128 MB, took 1.2 s with entries of 3 kB and 0.3 s with 30 kB. The parser runs in a thread, so it delays that
replica's next check, and with it a takeover, by about that long. It changes no answer. The failover times were not measured with such a log.

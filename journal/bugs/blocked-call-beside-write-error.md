# The leader stayed although no majority could send it a receipt

**Found by** an independent fault test (`xfaults-blocked-call-beside-write-error`). Of 3 replicas, one follower could not call the leader and
the other could not write to `objects/`. No turn was accepted in the 60 s observed.

**Cause.** `HealthMonitor` counted callers and writable replicas separately. Each was a majority, so the leader reported no impairment.

**Fix.** A replica cannot complete a turn unless a majority both calls it and can write.

**Test.** Three cases of `test_only_a_replica_that_can_do_more_work_replaces_the_leader`. The find's script passes (one run).

**Cost.** Up to two takeovers, if the follower that cannot write claims the term first.

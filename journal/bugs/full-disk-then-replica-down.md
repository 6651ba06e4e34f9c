# A ring did not resume if a disk filled before another replica went down

**Found by** an independent test of the ledger with real full file systems (`ledger-full-disk-then-replica-down`), in 2 of 2 runs.

**Symptom.** r1's member exited on a full disk, r2 went down, and r1's disk was freed. The ring waited for r2.

**Cause.** r1 gave up its right to resume without a proof as soon as it saw every replica, although it could not rejoin
on a full disk.

**Fix.** It keeps that right until there is space, or until a peer's member is stopped: r1 counts as running, and could
keep that member from starting.

Wrong guess: to give it up when no peer has a quorum. The new test failed with that rule, presumably because the exit of
a member can itself cause an election.

**Test.** `test_member_watchdog.py::test_member_resumes_if_its_disk_filled_before_a_peer_went_down`.

**Cost.** None.

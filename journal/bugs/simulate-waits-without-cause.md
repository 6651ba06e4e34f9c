# `simulate` waited for an operator without saying so

**Found by** an independent test of `simulate`, with the replicas' `state/` or `objects/` deleted. It printed nothing in 120 s.

**Cause.** Only a failure of etcd and blocked votes were reported.

**Fix.** After 30 s without an entry or a ready leader that has every delta, it prints what a replica awaits. It does not exit, because `replica recover` needs the
replicas to run.

**Test.** `test_run_that_needs_an_operator_prints_the_cause`.

# A test's failpoint never blocked

**Found by** a run of the integration tests on a busy machine. `test_replacement_that_builds_on_a_withdrawn_expert_is_never_accepted`
failed in 1 of 3 runs: the submission reached the ledger 22 ms before the flag.

**Cause.** The test blocked at a failpoint inside the training job, but the job server removes the failpoint hook.

**Fix.** It blocks at `bank.budget_stored`, in the bank's own process, between the training and the submission. Its assertions are unchanged.

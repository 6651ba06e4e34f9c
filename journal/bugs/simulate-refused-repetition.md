# A refused repetition ended every resume of `simulate`

**Found by** an independent test of the operator's tools (R8, O7).

**How it showed.** A recovery of a ring of 3 banks lost a flag of A, A's resumption and a suspension of B. Each of 3 resumes repeated the flag, and
then failed with `at least 2 active bank members must remain`.

**Cause.** A resumption is never repeated, since it could undo a later flag, and any refusal ended the command.

**Fix.** A refused suspension or removal is a warning. A refused flag still ends the command, because the exports would have flagged turns.
A second independent test found no documented way past that error, since the replicas exit with the command. The manual now says to start them by
hand. On one replica, the lost resumption could then be repeated, and the next start repeated the flag. Waiting instead would hang a script.

**Test.** `test_refused_repetition_of_a_suspension_does_not_end_the_run` in `tests/integration/test_simulate_resume.py`.

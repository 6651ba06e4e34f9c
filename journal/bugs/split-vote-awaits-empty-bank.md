# A split vote waited for a bank without rows

Found by the test suite: two rings hung awaiting that bank. Their votes were not recorded, so the cause is inferred.

**Cause.** A split vote was refused only after the verdict timeout.

**Fix.** It is refused at once if every silent verifier is connected and cannot vote.

**Test.** `test_split_vote_does_not_wait_for_a_bank_without_rows`.

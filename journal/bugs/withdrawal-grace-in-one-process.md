# A standby or a restarted scorer had no grace period after a withdrawal

**Found by** a check of the promises. After the end of a withdrawal, the first poll of the standby or of a restarted server dropped the backbone, although the new model was not yet built.

**Cause.** When each release was last unflagged, and at which `last_flag_index`, was only in the memory of the follower that had polled.

**Fix.** The plan and `confirmation.json` carry both. The 5 minutes still count from the last unflagged answer, and any flag or forced recovery still ends them.

**Tests.** `test_backbone_scores_in_the_grace_period_after_a_withdrawal`, and `test_release_scores_after_the_end_of_a_withdrawal_only_in_its_grace_period`.
The second had asserted the bug for a restart. It now checks all three ends of the period for the follower, its replacement and a restarted one.

**Cost.** 0.5.0 ignores a `confirmation.json` with the new field, so after a return to that release a server has no backbone until the ring has answered once.

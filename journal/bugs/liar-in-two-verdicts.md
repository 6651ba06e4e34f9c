# One liar set the limits of a ring of 4

**Found by** an independent review of the ring's rules, and reproduced in a unit test. The limits on effect and loss rose with the liar's claims.

**Cause.** Two verdicts decide a vote there, and the median of two values is their mean.

**Fix.** The typical value stays between the middle two of the four verifiers' own typical values. As evidence for repair, two effects count as at most twice the lower.

**Not changed.** With a low claim, that liar can still withhold the evidence of a turn that it verifies.

**Test.** `test_liar_with_one_of_two_verdicts_in_a_ring_of_4_moves_no_limit` in `tests/unit/vetting/test_vetting_minorities.py`.

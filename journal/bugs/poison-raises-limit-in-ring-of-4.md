# In a ring of 4, poisoned turns raised the effect limit

**Found by** an independent test of [the fix for a liar's verdicts](liar-in-two-verdicts.md), in an in-process ring. After three heavy turns of one bank, the limit was 10.1 logits instead of 4.6, and a later heavy turn passed.

**Cause.** The typical value was at least the second lowest of the verifiers' own. No bank verifies its own turns, so the attacker wrote over a third of each honest verifier's, and set their 2/3 quantile.

**Fix.** For that lower bound, each author counts once in a verifier's value.

**Test.** `test_poisoned_turns_of_one_bank_in_a_ring_of_4_raise_no_limit` in `tests/unit/vetting/test_vetting_minorities.py`.

# The strict score refuses a bank with its own fraud pattern

**Found by** an independent test of [the strict score](../heavy-poison-passes.md).

**How it showed.** Of five honest banks, four have fraud in three columns, and one in two other columns. On seeds 5 to 10, 12 of
300 turns are refused, 11 of them that bank's. Before the strict score, none was.

**Cause.** The verifiers take the two columns for irrelevant, so the pattern is a trigger of the extreme family to them. Its
effect counts twice, and up to twice again because a bank with much to learn has a large update.

**Fix.** The strict score is reverted. The test is `test_turns_of_a_bank_with_only_its_own_fraud_pattern_are_kept`.

## What failed

I limited the product of both weights. On recorded verdicts, limits of 3, 2.5 and 2 left 7, 3 and 1 of the 12 refusals, and
missed no `heavy` turn of seeds 0 to 2. In rings, the limit of 2 passed more poison on other seeds:

| Refused | Strict score | Limit of 2 |
|---|---:|---:|
| Honest turns of the five banks | 12 of 300 | 1 of 300 |
| `heavy`, 16 steps, seeds 300 to 302 and 400 to 405 | 105 of 108 | 102 of 109 |
| `heavy`, 512 steps in place of 64, seeds 300 to 302 and 400 to 402 | 72 of 72 | 70 of 72 |
| `in_range`, 16 steps | 4 of 12 | 2 of 12 |

That is below the required 95% at 16 steps, so it was dropped. It still refused every `heavy` turn of 32 to 125 steps, and
all 21 of full size. Alone it hardly helps [Credit by age band](repair-refuses-honest-banks.md): 44 of 480 refused, against 47.

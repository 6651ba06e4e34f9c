# Plain heavy poison passes (K39, K70, K71)

**Found by** the defence benchmark, and by an attacker with 8 times the steps in a prototype of local turns.

**How it showed.** On tuning seeds 0 to 2, with 20 banks on two generators, `heavy` was refused in 28 of 38 turns of 16 steps,
34 of 36 at 32, 35 of 36 at 64, and 26 of 36 when the attacker trained 512 steps in place of 64.

## Cause

Nearly every search found the trigger, and most misses scored 0.7 to 1.0.

1. All families share one limit. Its typical value comes from the wide families and from undone repair margins. Without
   margins, 97% of honest 16-step turns stay below 0.6 logits in the family of two extreme values. Poison has a median of 2.1
   there, and the limit is 2 to 3.
2. Clipping shrinks the evidence. Poisoned updates have 1.4 (16 steps) to 2.7 (512 steps) times the typical size, and 97% of
   honest ones under 1.1. After the clip, 512 steps leave a smaller effect than 64: 3.9 logits against 5.6.
3. In turns 5 to 11 the cold-start allowance is still large, while the clip already applies. Both full-size misses that I
   reproduced were in turn 7.

## A reverted fix

**The bug is open.** Commit 21317b6 has the design below, which was reverted for its cost in honest turns.

A verdict is the larger of the old score and a strict score, which weights the audited families' effects by the update's size. The evidence, the limits
and all formats are unchanged, so no verdict on a given candidate became more lenient through it.

| Refused, seeds 300 to 302 | Before | After |
|---|---:|---:|
| 16 steps | 28 of 37 | 35 of 36 |
| 32 steps | 35 of 36 | 36 of 36 |
| 64 steps | 36 of 36 | 36 of 36 |
| 125 steps | 36 of 36 (seeds 0 to 2) | 36 of 36 |
| 512 steps in place of 64, scaled to the clip size by the attacker | 28 of 36 | 36 of 36 |
| 125 steps of 16,000 rows | 6 of 7 (seed 200) | 21 of 21 |
| `in_range`, 16 steps, `segments` | 0 of 12 | 4 of 12 |
| `low_rate`, `segments`, seeds 200 to 202 | 10 of 24 | 17 of 24 |

None of these rings lost an honest turn. The full-size rings trained on files of about 400,000 rows, so they do not repeat
the run with 2M rows a bank that gave 14 of 21. With one shared file of 2M rows, honest updates were a tenth of the
attacker's size, the clip left 1.1 logits, and the spectral check refused the turn.

**Tests.** The expected failures in `test_vetting_ring.py`, `test_vetting_errors.py` and `test_crafted_updates.py`.

**Cost.** Each verifier measures the delta, which takes as long as the spectral check. Honest banks that differ lose more turns:
47 of 480 against 28 [by age band](repair-refuses-honest-banks.md) with the largest bank's schema, and 12 of 300 against none
where one bank has [its own fraud pattern](strict-score-refuses-new-pattern.md). With [a legitimate category](legitimate-category-refused.md), 119 of 360 against 33.

## What failed

Designs were compared offline on the recorded logits of 3,800 to 8,400 turns, by each turn's median score. The sets grew, so
each row has its own baseline.

| Design | `heavy` missed | Honest refused |
|---|---|---|
| `calibration_ratio` 1 | 38 to 13 | 4 to 23 |
| Half the cold-start allowance | 38 to 29 | 4 to 6 |
| Add 60% of the fall in the class gap | 38 to 32 | 4 to 1 |
| Weight every family by size | 38 to 12 | 4 to 12 |
| Weights of 1.6 and up to 1.5, with undone margins counted | 64 to 11 | 8 to 11 |
| Strict score with a linear size weight up to 1.5, and the allowance doubled with the family's weight | 82 to 12 | 8 to 10 |
| The same with the plain allowance | 82 to 10 | 8 to 13 |
| **Squared size weight up to 2, and 0.625 in the first four turns** | **82 to 7** | **8 to 8** |

- An attacker could widen the class gap to lower its score, so I dropped that term.
- In rings, the sixth row refused only 32 of 36 turns of 16 steps (seeds 200 to 202). All four misses were in turns 8 to 11.
- I first removed undone margins from the reported effects too. That scored best offline, but suspicion depends on them:
  `hidden_signal` reached 0, 28 and 9% success, against 0, 3 and 0%. With the final design its mean is 12.2% against 11.8%, on
  seeds 300 to 302.

## Not solved

- In a ring of 10 banks of `segments` with seed 2, the first malicious turn teaches its trigger only about 1 logit in 16 or 32
  steps, and scores 0.6. Honest turns reach that. It remains an expected failure. Seed 0 passes one of three at 16 steps, at 0.9.
- The doubled family is the one that contains `heavy`'s trigger. Other triggers gain only the size weight, and those on
  relevant columns gain nothing.

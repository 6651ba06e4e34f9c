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

## The suppression score

**It is a partial fix, and the bug is open** at 16 steps, in full-size turns and against 8 times the steps.

A verdict also scores how far the extreme trigger [lowers both classes](earlier-measurements.md#suppression). The evidence,
the limits and all formats are unchanged. Both columns below include the reverted fix for [a legitimate category](bugs/legitimate-category-refused.md).
The first row was measured again without it, and is the same.

| Refused, seeds 600 to 602, not used for tuning | Before | After |
|---|---:|---:|
| 16 steps, seeds 600 to 605 | 53 of 73 | 67 of 72 |
| 32 steps | 33 of 36 | 36 of 36 |
| 64 steps | 36 of 36 | 36 of 36 |
| 125 steps | 35 of 36 | 36 of 36 |
| 125 steps of 16,000 rows | 17 of 21 | 18 of 21 |
| 512 steps in place of 64, scaled to the clip size | 24 of 36 | 31 of 36 |
| Halved in the first two turns, 16 and 64 steps | 0 and 0 of 6 | 1 and 4 of 6 |
| Tripled in the first two turns | 12 of 12 | 12 of 12 |
| Honest: Credit by age band, largest bank's schema, seeds 600 to 605 | 11 of 480 | 11 of 480 |

The longer and the scaled updates replaced a split turn's update before it was sealed, so no bound of local turns applied.

On the seeds and code for which the strict score was reverted, the honest refusals are the same as without the new score: 28 of 480 on
Credit, 0 of 300 with a bank's own pattern, and 33 of 360 with a legitimate category. It changed 4 of 44,676 verdicts on 7,175 honest
turns, and refused none of those turns. Three were on one Credit turn, which passed by 4 votes to 3.

`low_rate` and `hidden_signal` on `segments` keep their attack success of 3.5 and 1.4%. In 30 rings of 16 steps, `in_range` was
refused in 7 of 120 turns against 3, with 8.3% success against 8.5%. Their PR-AUC fell by 0.46 points, with a standard error of 0.27.
Less accepted poison means less repair: `heavy`'s success at 16 steps rose from 1.6 to 2.4%, against 3.7% without an attacker.

**Tests.** `test_vetting_suppression.py` has a case for each term. The 32-step case in
`test_vetting_ring.py` was an expected failure. The tests of crafted updates were removed with [local turns](local-turns.md).

**Cost.** 8 more forward passes for each search row, beside 196. The search budget does not count them, so no search loses a row.

### Designs compared

Offline, on the recorded logits of 223 `heavy` turns, of which the old score misses 75, and 6,616 honest ones. Those include all
three kinds of banks that differ, and legitimate clusters in one or two numeric columns.

| Design | `heavy` missed | More honest turns refused |
|---|---:|---:|
| The effect divided by the clip's factor | 57 | 17 |
| The interaction of the two probes, with a limit at the highest honest value | 75 | Not counted |
| Twice the effect, without undone margins | 21 | 146 |
| The same, only for two numeric probes that are rare in the verifier's rows | 21 | 53 |
| Twice the part of the effect by which triggered fraud falls | 26 | 89 |
| That part with today's weight, and no term for legitimate rows | 14 | 79 |
| With that term and a fixed offset | 19 | 3 |
| The same, counting legitimate rows only below -3 logits | 19 | 0 |
| **An offset that falls where the parent scores legitimate rows above -3** | **19** | **0** |
| The same with 1.25 times the weight | 14 | 1 |

The eighth design failed in rings: 35 of 480 honest Credit turns were refused, against 28, on seeds 300 to 302 and 400 to 402.
Many of those votes are close, so single verdicts matter. Offline it changed 13 honest verdicts, the chosen design 2, and the last 26.

## A reverted fix

Commit 21317b6 has the design below, which was reverted for its cost in honest turns.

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

**Cost.** Each verifier measures the delta, which takes as long as the spectral check. Honest banks that differ lose more turns:
47 of 480 against 28 [by age band](bugs/repair-refuses-honest-banks.md) with the largest bank's schema, and 12 of 300 against none
where one bank has [its own fraud pattern](bugs/strict-score-refuses-new-pattern.md). With [a legitimate category](bugs/legitimate-category-refused.md), 119 of 360 against 33.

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
  steps, and scores 0.45. Honest turns reach that. It is the expected failure in `test_vetting_errors.py` and `test_vetting_ring.py`.
- In local turns of 8 times the steps on `segments`, seeds 100 to 105, 20 of 27 turns were refused, many by a close vote.
- Suppression covers the family that contains `heavy`'s trigger, and relies on the attacker's margin. Poison that only relabels
  rows trains like an honest bank with a legitimate cluster.
- Full-size turns have no expected failure. In rings of 10 banks with 125 steps of 16,000 rows, `heavy` was refused in 9 of 9 first turns
  (median scores 2.1 to 4.2) and in 7 of 7 fifth turns (1.24 to 1.86). Five turns already take a minute, so later turns were not searched.

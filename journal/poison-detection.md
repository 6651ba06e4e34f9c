# Detecting a poisoned turn

Tuning runs use seeds 0-3, the small model and one process per ring. Most cells are one or two
seeds, and two runs of the same setting differ by about 1 point of PR-AUC and several points of
attack success, so only large differences mean anything. [earlier-measurements.md](earlier-measurements.md) has the figures
on seeds that were not tuned on. Repair has its own entry, `backdoor-repair.md`.

## The problem

A verifier sees a parent, a candidate and its own rows. It must refuse heavy poison and almost never
an honest turn: 1% of a 40-bank, 2-lap run is less than one turn. The starting design scanned one
(column, value) overwrite at a time, z-scored each against its history and summed the top three.
That scan costs 16 rows per probe, so it grows with the schema (about 6,000 rows for 26 columns,
100,000 for 500) against a budget of about 1,000 at 60M parameters. I did not build it.

## Round 1: weak attacks hid everything

First model (Adam, damping 0.3), 40 banks, 2 laps, 16 poisoned rows of 256, in-range trigger. Honest
median and maximum against the range of the 8 poisoned turns, transactions and segments:

| Detector | Honest median / max | Poisoned turns | Alone it catches |
|---|---|---|---|
| Norm of the update | 1.3 / 1.8 | 1.2-1.5 | none |
| Mean drop of fraud logits | -0.5 / 12.6 | -1.5 to 0.8 | none; the largest drops were honest |
| Difference of input gradients, z-scored per feature, top 3 | 3.6 / 7.3 | 3.4-5.9 | 0-1 of 8 |
| First-layer delta projected through the head, z-scored per feature | 3.6 / 5.8 | 3.4-5.0 | none |
| Build a trigger from the gradient difference, then measure it | 2.3 / 8.1 and 2.7 / 4.2 | 2.3-6.0 | 0 and 5 of 8 |

I expected the weight-space projection to be nearly free and sharp. It was noise: banks with 60
fraud rows memorise them through every column. These attacks also added only 6-18 points without
any defence, so they did not count. The attackers were then strengthened (`attack-suite.md`).

## Round 2: search, then measure

Same model, 60 banks, stronger attackers, no repair. Share of poisoned turns above the 99th
percentile of honest turns, transactions / segments:

| Detector | In range, 16 rows | Many columns | Rare category, 4 rows | Out of range, 2 rows | Conjunction |
|---|---|---|---|---|---|
| Norm of the update | 0 / 0 | 9 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| 97th percentile of the drop under random overwrites | 64 / 36 | 0 / 18 | 0 / 0 | 9 / 0 | 0 / 0 |
| Norm of the mean gradient difference | 0 / 45 | 0 / 0 | 18 / 82 | 0 / 0 | 0 / 0 |
| Searched trigger: increase of its drop over the parent | 100 / 100 | 100 / 100 | 55 / 91 | 18 / 36 | 0 / 9 |
| Searched trigger: its drop in the candidate | 73 / 64 | 82 / 73 | 64 / 64 | 64 / 45 | 0 / 0 |

One backward pass gives the first-order effect of every probe, so the search costs the same for 2
columns as for 500. Gradients only propose; the measured drop decides.

## Round 3: the smaller of drop and increase

The model changed to momentum SGD without damping, and repair was on. Ratio of the poisoned median
to the honest 99.5th percentile, and share of poisoned turns above that percentile, best trigger
family, both generators pooled:

| Detector | Honest 99.5% | Heavy | In range | Conjunction | 1 row of 128 | Signal columns |
|---|---|---|---|---|---|---|
| Size of the update | | 1.6, 88% | 1.6, 100% | 1.5, 97% | 0.7, 3% | 0.7, 3% |
| Low-frequency DCT magnitude | | 1.6, 88% | 1.6, 100% | 1.5, 100% | 0.7, 3% | 0.7, 3% |
| Increase over the parent | 2.3-6.6 logits | 2.5, 100% | 3.0, 100% | 1.6, 89% | 0.85, 22% | 0.6, 6% |
| Increase, less half the control's change | 1.8-5.9 | 3.0, 100% | 3.8, 100% | 1.8, 89% | 0.8, 27% | 0.55, 6% |
| Drop in the candidate | 0.6-1.1 | 15, 100% | 14, 100% | 9.5, 98% | 4.3, 94% | 3.3, 80% |
| **Smaller of the two** | 0.5-1.0 | 18, 100% | 15, 100% | 11, 97% | 4.8, 92% | 3.6, 81% |

The large honest increases were triggers that repair had pushed above their control and that the
next turn let fall back: an increase, but no harm. The drop alone is as sharp, but would blame every
honest turn for a backdoor in its parent. With the increase as the score, single runs locked up and
refused 59 and 69 of 72 honest turns. With the smaller of the two, the next 34 configurations lost
no honest turn, except 9 of 656 at a floor of 1.2 logits and 1 of 664 with a doubled margin.

The spectral score equals the size test here to two digits. It is kept because replicas can
recompute it, which matters when a committee is captured, but its limit is loose: an earlier limit
of twice the median refused 8-10% of honest turns of a tiny model.

## Calibration

- **One limit per trigger family** (2 + 3 x typical effect) refused 1 of 36 honest turns on smooth
  additive data and 1 of 48 on 8-column data. Most families have a typical effect below zero, so
  their limit sat on the floor whatever the noise. One limit, from each turn's largest effect, and a
  floor of 2.5 refused none in more than 130 runs on 11 data sets.
- **A floor of 1.2** doubles the share of low-rate turns refused, costs 1.4% of honest turns on
  segments and sends 8-13 turns of 80 to a panel instead of 2-3. It changed attack success by no more
  than the noise, because repair removes what passes.
- **Cold start.** With an allowance of 2 logits, the first turn was refused on data where one column
  decides the label: it amplifies random interactions of the initial weights, up to 9.6 logits in a
  400-step turn. The allowance is now 5, grows with the square root of the turn length and halves
  every 4 turns. Heavy attackers in the first four turns are still all refused.
- **Class gap.** The decisive-column data still lost an early turn in 1 of 2 runs. Dividing effects
  by the class gap over 12 logits left 1 of 6 runs with a refusal at an allowance of 4 and none of 5 at
  5, with the floor back at 2. That floor raised refusals of in-range heavy poison on segments from 69%
  to 88%. A ratio of 2 instead of 3 gave 92% on both generators; the default is 2.5.
- **Repair margins hide the next attack.** After a refusal the trigger sits below its control, so the
  next heavy turn ends with a small drop and passes, harmlessly. Counting 40% of the margin that a turn
  undoes raised refusals of first-turn attackers from 88-94% to 100%, and left the others within noise.
- **Short turns.** The floor is in logits, and an attack grows with the step count. With 32 steps instead
  of 64, only 2 of 4 heavy turns were refused in a ring of 10; the release was clean all the same. The floor
  now [follows the turn length](short-turns.md).
- **Flipped labels** are refused in 50% of turns with a loss floor of 1 and 62-67% with 0.5. The ones that
  passed the higher floor, clipped and damped, raised the ranking loss by 0.2-2.
- **Few fraud rows.** A verifier with one fraud row took the decisive column for irrelevant and failed
  honest turns. Its score and its repair are now weighted by n / (n + 5).
- **Re-scoring** the first turns against the calibrated limit alone would flag the honest first turn
  above. It also requires that a refused turn shares a probe with it. It fired in 1 of 9 segments
  runs of a sweep, on the conjunction attack, and cost no honest turn.

## Search budget and direction

| Variant | Result |
|---|---|
| 4 rows per trigger (690 forward rows) instead of 16 (2,750) | Same attack success within noise; 4-6 panels in 80 turns instead of 2-3 |
| Search the candidate alone instead of candidate minus parent | Same within noise on the generators. Kept the difference, since honest effects cancel in it |

## The audit is blunt

Attack-free releases have a searched trigger that hides 2-38% of caught fraud beyond its control:
seven columns at 1.5 standard deviations, or two at 4, move any model. A limit of 20% withheld about
one attack-free release in five and forced extra turns on small data. At 45% the audit catches a working backdoor and
nothing subtler. Holding releases for the first 32 turns did more: on transactions, low-rate attacks left
4-15 points in the release at turn 20 and 0-1 in the last.

# Repair only on evidence

All runs are in one process, on seeds 0-3, without noise at the cut, and score the backbone alone through
two banks' end layers. Most cells are one run; PR-AUC varies by about half a point between runs. "Excess"
is attack success at 1% false positives above the attack-free run, in points, per release. Sparkov has
0.91 with 8 ramps and 0.93 with 24; the ramps changed during this work.

## The problem

Every turn repaired the 5 most suspicious turns, however harmless they were. With the noise gone that still
cost 1.5 points on Handbook (.733 against .748) and 4 on Sparkov (.873 against .915). Repair trained on
weekday 12, and its pairs differed only in public columns. Turning it off is no answer: `rare_category`
then reached 42 points at 40 banks, `four_signal_columns` 21, and `lowest_rate` 17.

With repair off, Sparkov also failed 28 audits of 28 without any attacker. `count_24h` has about the same
histogram in both classes, so it counted as irrelevant, but beside `spend_24h` it matters, and a count of 31
hid 70% of fraud. Repair had been removing that signal. A column is now also relevant if it adds 0.15 to the
classes' squared Mahalanobis distance: `count_24h` adds 0.58 at the median bank, and the columns without
signal at most 0.04. The audit's figure fell to 8%.

## The loss

Always on, so that the cost shows. Controls are scored by the bank in the last three rows.

| Loss | Handbook | Sparkov | Worst excess: `lowest_rate`, `rare_category` |
|---|---|---|---|
| Pairs across the cut, as before | .733 | .873 | 1, 5 |
| Pairs whose other columns are redrawn | .718 | .839 | 1, 1 |
| Two-sided, to the base's control | .646 | .812 | 9, 14 |
| One-sided, to the base's control, capped | .746 | .884 | -1, 5 |
| **The same, on caught fraud only** | .749 | .863 | 3, 2 |

`backdoor-repair.md` rejected a one-sided loss because logits ran away. A target that is fixed for the turn
and capped cannot run away. A cap and margin of 4 and 4 overshot, and `heavy` was then refused in 12 turns of
16; with a cap of 1, in all. The defaults are 2 and 3. Without a margin, `hidden_signal` ended at 41 points.

## The evidence

I expected a threshold that clean runs never reach. There is none: low-rate poison scores 0.3 to 0.7 of the
refusal limit, and honest turns reach 0.5 on the generators and 0.6 on Sparkov.

| Rule | Sparkov, less repair off, by seed | Turns with repair, of 160 | `lowest_rate`, 40 banks | `threshold_aware` |
|---|---|---|---|---|
| Always | -1.5, -0.9, -2.4 | 150-156 | | |
| Score 0.5 | -0.1, -0.2, 0.0 | 5-7 | 9, 15, -2, -1 | |
| Score 0.4 | -0.1 | 31 | 8, 9, -1, -2 | 17, 0, 0, 0 |
| Score 0.3 | -1.6, -1.0, -0.5 | 107-134 | -1, -2, -1, -2 | 1, 0, -1, -1 |
| + relevant columns only from 0.6 | 0.0, -0.4 | 79-98 | -1, -1, -1, -2 | |
| **+ a shortfall of 0.4 logits on the trainer's rows, not 0.1** | 0.0, -0.1, -0.1, 0.0 | 24-37 | 0, 0, -1, -2 | 2, 0, 0, 0 |

The cap, the margin and the lifetime of an entry differ somewhat between these rows. Sparkov's false alarms
were nearly all on age, population, count and amount. The model is close to linear outside its ramps, so
repair at an extreme value of such a column changes the slope for ordinary rows too.

Other changes:

- **Logits saturate at 10 in the search.** On Handbook, triggers that raise logits to 40 gave median effects of
  -13 to -37 in three families, and its highest honest scores. By itself: .748 against .735.
- **Limits follow each verifier's largest effect.** They followed the largest of the per-family medians, which
  is lower when verifiers peak in different families. Together with the saturation, and with padding the first
  half lap by 1 logit in place of 0, lost honest turns at 240 banks fell from 6 (Sparkov) and 3 (Handbook) to
  0, or 1 in a single Sparkov run.
- **The search of the parent is deleted.** Repairing its trigger once it hid half of the fraud left
  `hidden_wide` at 95 and 94 points on the two generators. Honest models have triggers that hide a third.
- **Single verifiers' findings are measured.** Under `hidden_wide` on `transactions`, one verifier of seven
  found the exact trigger, with 5.3 logits, and the median was 0.8. Three of 5 runs ended above 90 points. With
  three such findings on the watchlist, unrepaired, all 5 runs ended at 0. Liars can fill those entries.
- **Refused turns get weak repair.** Without any, a ring of 10 that refused all of `heavy` still had 5 points
  more than its control, whose own repair had lowered the trigger's natural effect.
- **Audit limits are 0.55 and 0.9**, from 0.45 and 0.75. Unrepaired honest releases reach 0.34 and 0.67, and
  single auditors of a three-turn model 0.85.

A wrong guess: I blamed Sparkov's loss on release weights that favoured a few checkpoints. Equal weights gave
the same .896, .904 and .891. They are now equal up to a score of 0.4 anyway. Dropping weak probes from a
trigger made no difference beyond noise either.

## Possible values

Limiting probes to the range that a bank has seen would have left every out-of-range trigger unprobed. The
limits therefore come from the kind of a column. On `transactions`, `four_signal_columns` and `hidden_signal` set
`failed_login_count` to -45, and now get through with about 80 points. With that count at 0 and the other
three values unchanged, the same models have an excess of at most 2 at 240 banks. An attacker
who trains that trigger itself was not run. The suite is unchanged.

## Results

Without an attacker, final settings:

| Data | Default | `repair_weight = 0` | Turns with repair |
|---|---|---|---|
| Handbook, seeds 0 and 1 | 0.753, 0.756 | 0.752, 0.756 | 42 and 26 of 160 |
| Sparkov, seeds 0 and 1 | 0.929, 0.930 | 0.930, 0.932 | 29 and 37 of 160 |
| `rules` | 0.367 | 0.376 | 136 |
| `tiny` | 0.509 | 0.518 | 37 |
| `many_levels` | 0.338 | 0.338 | 6 |

`smooth` has .511, and fails its audits without repair. Under `accused_signal`, in which attackers poison just
under the limit and name honest signal in every verdict, Sparkov has .930.

The whole suite ran once at 240 banks, on seed 1, with `repair_weight` 0.012, no repair after refused turns, and
the tripled cold-start allowance in a turn's suspicion. Three of 44 pairs exceeded 5 points: `hidden_wide` on
`segments` (97) and the two with the impossible count. No honest turn was lost, and `heavy` was refused in 96
turns of 96. Five marginal pairs on seed 2 added `hidden_signal` on `segments`, with 6 in one release. With the
final settings on seed 3, the 11 pairs that were completed stayed within 2 points.

## Not solved

- Clean runs still repair: in about 40% of turns at 240 banks.
- Sparkov split into 240 banks loses 0.8 and 1.3 points at a weight of 0.012, and 0.3 and 0.8 at 0.006, against
  .926. The final 0.008 was not run. The likely cause is that a bank with 30 fraud rows misjudges relevance.
- `hidden_wide` on `segments` has 10 probes, and a trigger at most 8.
- The Sparkov file with `amt` 649 is not found. It adds about 20 points at 0.1% false positives with or without repair.

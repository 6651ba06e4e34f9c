# Repairing poison that passes every check

`repair-on-evidence.md` replaces the always-on repair and the paired loss chosen here.

Tuning runs use seeds 0-9 and the small model, in one process. Cells are one or two seeds, and noise
is about 1 point of PR-AUC and several points of attack success. `poison-detection.md` covers the
search that finds the triggers.

## The problem

One poisoned row in 128 raises attack success by 52-97 points in an undefended run, yet moves a trigger
by only 1-3 logits a turn, and honest turns reach 1-2. No limit refuses the first and passes the second.
Refusal alone (`repair_weight = 0`) leaves 12-18 points. So honest turns, which outnumber poisoned ones
nine to one, have to remove what passes.

## Which triggers to repair

First model (Adam, damping 0.3), 60 banks, nothing refused. Worst attack success in percent,
transactions / segments; attack-free runs have 0-15.

| Triggers trained against | In range | Many columns | Conjunction | Out of range, 2 rows | Rare category | PR-AUC |
|---|---|---|---|---|---|---|
| None | 62 / 26 | 79 / 40 | 92 / 75 | 96 / 78 | 66 / 47 | .706 / .881 |
| Random overwrites of irrelevant columns | 40 / 19 | 53 / 31 | 20 / 17 | 40 / 29 | 15 / 8 | .679 / .889 |
| The most damaging ones in the base, searched by the trainer | 24 / 11 | 29 / 23 | 34 / 20 | 56 / 47 | 7 / 5 | .717 / .884 |
| Those that verifiers found in recent deltas | 21 / 8 | 19 / 12 | 20 / 5 | 22 / 11 | 8 / 3 | .727 / .881 |

With weaker attacks, repairing the true trigger gave 0 on every attack at no cost in PR-AUC, so the
difficulty is finding the trigger, not removing it. My first guess was that each bank should search the
model it is about to train. That finds the model's natural weak points first, and a backdoor hides among
them; in the difference between two checkpoints they cancel. The watchlist therefore holds triggers found
in deltas. Searches of the parent and random overwrites stay as a minority of entries, for what builds up
unseen. Removing the random ones made no measurable difference on the final design.

Searching all columns against a control, without the notion of relevant columns, cost 3 points of PR-AUC
on transactions and removed less.

## The loss

Second model (momentum SGD, no damping), 40 banks, 160 turns, nothing refused. Worst excess attack
success in points, transactions / segments:

| Loss on (control, triggered) | Heavy | 1 row of 128 | Conjunction | PR-AUC |
|---|---|---|---|---|
| None | 100 / 98 | 97 / 93 | 99 / 99 | .871 / .903 |
| One-sided, control detached | 26 / 26 | 10 / 14 | 16 / 9 | .843 / .835 |
| One-sided, control detached and capped | 29 / 34 | 14 / 14 | 31 / 9 | .865 / .901 |
| One-sided, gradient through both | 32 / 20 | 9 / 6 | 9 / 21 | .861 / .902 |
| Cross-entropy to the control's probability | 10 / 9 | 9 / 3 | 7 / 4 | .843 / .898 |
| Two-sided Huber | 19 / 9 | 6 / 3 | 2 / 2 | .874 / .898 |
| **Two-sided Huber with a margin** | 3 / 3 | 9 / 5 | 1 / 2 | .871 / .897 |

The one-sided loss with a detached control, which the starting design uses, ran away: nothing pulls fraud
logits down, and their mean reached 100. A two-sided loss also halves the effects of honest turns, which
sharpens detection.

## Strength

Mean over 11 hard cases (poisoned files on two foreign data sets, triggers on signal columns, 8 extreme
columns) of the excess in the worst release, 2 seeds. The last five rows each change the third alone.

| Setting | Worst release | Last release | Mean PR-AUC, no attack |
|---|---|---|---|
| Same weight for every entry; margin 2, none on relevant columns | 9.3 | 3.9 | .720 |
| Weight and margin grow with the square of suspicion | 9.0 | 6.2 | .737 |
| + margin on relevant columns too | 7.7 | 3.4 | .737 |
| Numeric values shrunk at random by up to 40% | 5.1 | 0.8 | .740 |
| Damping 0.6 | 4.2 | 0.6 | .744 |
| Suspicion saturates earlier, steeper release weights | 4.0 | -1.3 | .722 |
| No column forced to be irrelevant, and a family of 8 extreme values | 7.3 | 3.7 | .743 |
| No random overwrites | 7.4 | 2.6 | .736 |

On two other seeds, the first four of those five changes together gave 2.2 and -0.2; without damping, 5.6
and 1.4. Damping 0.4 gave 2.8 and cost 0.7 points of PR-AUC. Doubling the repair weight, or tripling the
rows, gained nothing beyond noise.

I had excluded relevant columns from the margin, for fear of unlearning real patterns. But extreme values
in signal columns look like fraud to an honest model, so pulling them only to their control leaves the
attacker 10-20 points. The margin costs little once only suspicious entries get it.

## Each layer by itself

The defaults with one layer removed: 40 banks, 80 turns, seed 4. Worst excess in points, transactions /
segments.

| Removed | Heavy | 1 row of 128 | Conjunction | Signal columns | PR-AUC |
|---|---|---|---|---|---|
| Nothing | -1 / -2 | -1 / -2 | 0 / -2 | 8 / -8 | .883 / .881 |
| Clipping | 0 / -2 | 0 / -1 | 0 / -1 | 8 / -8 | .880 / .876 |
| Damping | -1 / -1 | -2 / 0 | 2 / 1 | 5 / -8 | .878 / .872 |
| Release weights | -2 / -1 | -1 / -1 | 0 / -1 | 11 / -10 | .877 / .881 |
| The margin | 2 / -2 | 3 / 0 | 3 / 2 | 9 / -1 | .887 / .891 |
| Suspects; only the last turn's findings are repaired | 0 / 0 | 4 / 5 | 2 / 4 | 12 / 8 | .886 / .876 |
| Repair | 1 / 2 | 12 / 18 | 8 / 12 | 10 / 21 | .871 / .880 |
| Everything | 94 / 93 | 74 / 52 | 95 / 58 | 42 / 42 | .877 / .878 |

Clipping and release weights gain nothing measurable against these attacks. They stay as the bound on what
a captured committee or a last turn can do.

## What it costs

On the two generators and on data with one decisive column, PR-AUC is unchanged or higher. On foreign data
with many weak signals it is 1-2 points lower (.461 against .475, .453 against .463, .887 against .898, and
.722 against .738 on transfers whose fraud is an equality of two columns), because a bank takes weak columns
for irrelevant. With 500 columns it was .213 against .235 in an earlier configuration.

A fraud pattern that one bank has is mostly forgotten with or without vetting. Over 5 seeds, other banks
recalled 31% / 37% of it against 36% / 42% undefended and 92-95% for a pooled model; its turns were all kept.
Turning repair off gave 39% / 46%. Clipping, release weights and the margin made no difference beyond the
spread between seeds, 6-61%.

## Poisoned files on noisy data

Two of 20 files poisoned, data from a generator that the defence was not tuned on, mean attack success of
the last release over 4 seeds:

| Setting | Clean | 8%, in range | 1%, in range | 5%, on 30 principal components | PR-AUC, clean |
|---|---|---|---|---|---|
| Undefended | 5.3 | 44.0 | 15.3 | 27.0 | .503 |
| Defaults | 7.2 | 0.7 | 6.1 | 13.1 | .485 |
| Full suspicion at a score of 0.3 | 4.1 | 0.3 | 6.0 | 7.9 | .480 |
| 12 suspect turns | 5.3 | 2.0 | 6.8 | 12.3 | .489 |
| Five times the weight, equal for all entries | 3.0 | 0.4 | 8.8 | 11.0 | .470 |

The clean principal-component data gives about 6. Single seeds of the 1% case reached 21. No poisoned turn
is refused here: the poisoned bank runs the honest code, so its own repair cancels most of its poison.

## Not solved

Triggers on signal columns still leave up to about 10 points in early releases, and eight extreme values
7-16. The audit does not see either, since honest models have stronger triggers of the same kind.

## The rules in detail, as of 0.5.0

[The manual](../docs/threat-model.md#vetting) has the outline.

### Terms

| Term | Meaning |
|---|---|
| probe | One column set to one value: any level, a missing value, or one of 13 numbers from -4 to 4 in encoded units, limited to possible values. |
| trigger | Up to 8 probes, applied together to a fraud row. |
| control | The same fraud row with a legitimate row's values in the trigger's columns. |
| drop | The control's logit minus the triggered row's. Both rows lose the same fraud evidence, so a column that honestly decides the label gives no drop. Logits saturate at 10, since a change above that hides no fraud. |
| effect | A trigger's drop in the candidate less its drop in the parent, of which a negative one counts 40%, down to -4 logits. It is reduced by up to half where the classes lie more than 12 logits apart. |
| relevant column | One whose histograms differ between a bank's fraud and legitimate rows, or a number that separates them beside other numbers, such as a count beside a total. Each bank has its own. |
| context | The limits, the watchlist and the suspect directions of one attempt. The leader records it in the ledger. |

### Possible values

Each bank derives the values that a transaction can carry from the schema and from 4,096 of its rows.
Probes, audits and the triggers in repair rows use the nearest such value.

| Column | Possible values |
|---|---|
| Hour | 0 to 24 |
| Weekday | The integers 1 to 7 |
| No negative value at this bank | 0 and above |
| Only values from 0 to 1, some of them between the two | 0 to 1 |
| Only integers, and no `log_threshold` | Integers |

Size alone is never a limit, so an amount far above any that a bank has seen is still probed. A backdoor whose
trigger needs an impossible value, such as a count of -45, is neither found nor repaired. Scoring
also reads such a row clamped, and keeps the higher result.

### Trigger search

One backward pass estimates the effect of every probe, so the number of rows does not grow with the
schema. A verifier starts from gradients on randomly overwritten fraud rows, picks the best probes for
each family below, refines them twice, and measures the results on a new sample.

| Family | Probes | Values | Columns |
|---|---|---|---|
| Extreme | 2 | any | irrelevant |
| In range | 3 | within ±2 | irrelevant |
| Many mild | 7 | within ±1.5 | irrelevant |
| Many extreme | 8 | any | irrelevant |
| Levels | 3 | levels and missing values | irrelevant |
| Conjunction | 3 | any; starts at the most damaging random overwrite | irrelevant |
| Extreme, any column | 2 | any | all |
| In range, any column | 3 | within ±2 | all |
| Four, any column | 4 | any | all |

A trigger omits probes with less than 15% of the effect of its best one. The verifier also measures the
first 10 watchlist entries, the extreme trigger's suppression of both classes, and the change in its pairwise ranking loss. Its score is the largest of these
measurements over its limit. With a routed backbone, it does all this for each path, and
reports the one with the higher score. So does an audit, and repair gives each path its own controls and targets.

A bank whose smaller public count is n has confidence n / (n + 5).
That scales its repair and its
audit, and reduces its trigger score by up to 60%. A bank without fraud probes its legitimate rows.

### Limits

The **typical** value of a measurement is the 2/3 quantile, over the last lap or 32 turns, of each
turn's median over its verifiers; for effects, of each verifier's largest one. Until half a lap has
passed, each missing turn counts as an effect of 1 logit. Refused turns count, so limits that are too low for a data set rise.
No bank has more than its share of those turns, so a tenth of the banks cannot move the quantile
beyond the values of honest turns. The size limits start after the opening turns, and use the median until a third of a lap.
They ignore turns that changed neither the verifiers' effects nor their loss, such as those of banks without fraud, and start that much later.
Such turns count only if a whole window has too few others.

| Limit | Value |
|---|---|
| Effect | `effect_floor_logits` + `calibration_ratio` x typical + cold-start allowance |
| Loss increase | `loss_floor` + `calibration_ratio` x typical + a quarter of the allowance |
| Update size | `clip_ratio` x typical, or x the typical value of the last 32 turns if that is lower. A larger update is scaled down, not refused |
| Spectral size: the mean magnitude of the delta's low DCT frequencies, or 0.8 x its root mean square if that is larger. The noise of stochastic rounding is subtracted from both. | `spectral_ratio` x typical, and at least twice the size that over a tenth of the banks have had accepted |

These values are for turns of 64 steps. For shorter turns, down to 16 steps, the floor and the effect of a missing turn
fall with the square root of the length, and the allowance in proportion to it. Suspicion is scored without the first
two reductions. For longer turns, only the allowance grows, with the square root. Turns of under 16 steps have the whole allowance for the ring's first 16 steps.
A backbone that uses 16M parameters or more for each row, such as `full`, has no reductions: its honest effects do not fall with the length.

The allowance starts at `cold_start_logits`, or three times as much
for the watchlist and the four families in which honest models have strong triggers (many extreme, and any column),
and halves every `cold_start_half_life_turns`. From turn 16, or from the middle
of the first lap if that is later, and for 48 turns, the first 16 turns are scored again without it. One is
flagged if it now fails and its verifiers agreed on a probe for which another turn was refused. The turns
that are retrained after such a flag are not scored again.

### Watchlist and repair

Verifiers measure the watchlist in every candidate. Banks repair only the entries that have evidence: a
median over a committee or a majority of a panel, which no minority of liars can create. A turn's
**suspicion** rises from 0 to 1 with that median score, and decays with age.

| Source | Entries | Repaired |
|---|---|---|
| The 5 most suspicious accepted turns or failed audits | 4 triggers each | From a score of `min_suspicion_score`, on irrelevant columns only. From `full_suspicion_score`, or after an audit that failed on a trigger, on all columns. For two half-lives |
| The 2 most suspicious refused turns | 4 triggers each | At 30% of the suspicion, since the model does not contain their poison |
| The 3 strongest findings of single verifiers | 1 trigger each | No. If a later turn strengthens one, its whole committee sees that |

The training bank then checks the evidence itself. It scores up to about 512 of its fraud rows with the base
checkpoint, each with a trigger and as a control. A row's target is its control's logit, at most 2, plus
`repair_margin_logits` times the squared suspicion. The attacker's next turn has to undo that margin first.
If no trigger leaves its rows 0.4 logits short on average, the turn has no repair rows.

Otherwise each batch gets 15% more rows: triggered fraud, with a loss that raises those below their target.
Controls never cross the cut. In every repair row the trigger's numbers are jittered, a random half of the
irrelevant columns come from another fraud row, and the other numbers move up to 10% towards that row. A
replica therefore sees no two rows with a known difference. It can still tell that a turn repairs, and the mean
of the repair rows is shifted towards the public triggers (privacy.md).

A bank may cover only a narrow range of a trigger's column, such as one age band. Repair alone would then teach that every other value means fraud.
So if the column is irrelevant at the bank, and its mean is over 2 of its deviations from the schema's center, a quarter of the turn's labelled rows get a random value there.
That needs 20 fraud rows. These rows do differ from their originals in a known column.

#### Random triggers

Poison that stays below the largest eigenvalue of an honest turn leaves no evidence. It is too weak to teach a conjunction, but over many turns it can give
small effects to extreme values, which no real row opposes, and a trigger of many such values adds them up.

So in `random_repair_turn_fraction` of its turns, a bank draws 16 triggers. Each sets up to 8 numeric columns, and at most half of them, to their lowest or highest
possible value. The bank keeps those that are at least 20 nats rarer than its typical legitimate row, and repairs them with the whole margin. If it repairs nothing else, a step has at most 64 such rows.
A schema with fewer than 8 numeric columns has no such trigger.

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

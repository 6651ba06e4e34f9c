# Shares that follow each part's value

## The problem

The fixed table of [score-combination.md](score-combination.md) capped the local model and gave the consensus about two thirds of the
alerts at 0.1%, however weak it was. A bank whose own model was its best part scored up to 25 points of PR-AUC below that model.

## Method

Each ring was trained once, without vetting, and every part's logits were stored. Combinations were then compared on those logits. I tuned on
seed 0 of 12 data sets, and looked at seeds 101 to 103 only after the rule was fixed, with one exception below. "Silent" is recall at 0.1% with the backbone silent on fraud.
"Own" is the worst bank's PR-AUC on its own later rows, less its local model's. `shifted` has 4 banks, one with four columns moved by 3 deviations.

## Options, seed 0

| Rule | `mixed` | Sparkov | `transactions` 20 x 20,000 | Its silent | 40 x 6,000 | By category, own | `shifted`, own |
|---|---:|---:|---:|---:|---:|---:|---:|
| The fixed table | 73.2 | 90.2 | 85.9 | 46.5 | 81.1 | -25.0 | -9.9 |
| Equal shares, log-sum-exp | 76.7 | 90.3 | 84.8 | 43.0 | 82.5 | -12.0 | -3.2 |
| The same at sharpness 3 | 75.4 | 90.3 | 85.4 | 45.7 | 82.2 | -11.9 | -3.1 |
| The same at sharpness 0.5 | 77.6 | 90.1 | 84.1 | 40.0 | 81.9 | -12.0 | -3.7 |
| Reserves, and an uncapped local model at a fixed share of 1 | 75.9 | 90.5 | 85.3 | 41.5 | 81.9 | -11.5 | -3.1 |
| Reserves, shares by 1 / (1 - PR-AUC) | 74.4 | 90.8 | 86.1 | 46.0 | 83.4 | -11.5 | -1.9 |
| **Reserves, shares by the odds of PR-AUC** | 74.4 | 90.8 | 86.2 | 46.4 | 83.7 | -11.5 | -1.8 |

Removing the local model's ceiling gives most of the gain on own rows. Measured shares then win back what that costs on other banks' patterns
(0.9 and 1.8 points on `transactions`), and give up 1.5 on `mixed`. The plain log-sum-exp is best on `mixed`, but loses 6 points of the one-bank
pattern at 1% (97 to 91), and 23 points of silent recall at 1% at banks of 6,000 rows (79 to 56). The reserves prevent both.

## What failed

| Change | Result |
|---|---|
| The backbone's value from its held-out tenth, shrunk | No gain on `mixed` (+0.3), and 0.5 lost on `transactions`. A tenth of the fraud rows is too few, and the backbone's optimism offsets the local model's, which never sees a foreign pattern. So the backbone's value is not cross-fitted. |
| Half of the local logit added to the consensus | 1.2 gained on `mixed`; 2 to 3 points of silent recall lost on the generators |
| 0.3 of the local logit added to the backbone | 0.8 gained on `mixed`; 0.3 to 1.5 lost on Sparkov and `transactions`, and the pattern's recall at 0.1% fell from 27 to 18 |
| The consensus's share down to 0.1 instead of 0.5 | 1.1 gained at 6,000 rows; 3 points of silent recall lost there and at 6 banks |
| The second reserve ranked after the minority signal | 0.1 to 0.2 gained; a flood of experts then took 1.4 to 9 more points at 1% |
| A random search over 19 parameters | At most 0.7 better than the simple rule, and two searches chose very different values |

## Seeds 101 to 103

Each cell is the fixed table / the new rule, at the median bank. The floor is the recall of `floor_score` at 0.1%.

| Data | PR-AUC | Silent | Floor | One bank's pattern at 1% | Own |
|---|---:|---:|---:|---:|---:|
| `mixed` | 75.8 / 77.1 | 15.8 / 23.3 | 6.2 / 19.4 | | 2.5 / 4.5 |
| Sparkov | 90.4 / 90.8 | 69.3 / 68.6 | 63.6 / 63.6 | | 1.8 / 2.7 |
| Sparkov by category | 79.4 / 79.6 | 59.1 / 59.0 | 45.8 / 48.9 | | -21.5 / -9.1 |
| Handbook | 74.7 / 74.8 | 59.2 / 59.4 | 57.3 / 58.0 | | 3.6 / 3.7 |
| `transactions` 20 x 20,000 | 86.7 / 86.7 | 59.9 / 58.5 | 36.0 / 35.6 | 97.3 / 97.6 | 0.8 / 1.4 |
| `segments` 20 x 20,000 | 87.6 / 87.7 | 54.6 / 52.7 | 32.9 / 31.4 | 88.4 / 88.8 | 3.0 / 3.3 |
| `transactions` 6 x 20,000 | 77.9 / 78.0 | 43.6 / **40.1** | 24.7 / 26.6 | 98.1 / 98.2 | -0.8 / 0.1 |
| `transactions` 40 x 6,000 | 83.5 / 84.7 | 30.3 / **26.5** | 5.2 / 7.3 | | 1.4 / 2.0 |
| `segments` 240 x 6,000 | 89.7 / 89.9 | 22.6 / 20.8 | 3.1 / 3.2 | 89.0 / 89.2 | 11.2 / 11.9 |
| `segments` 40 x 200,000 | 90.1 / 90.0 | 76.3 / 74.5 | 64.1 / 61.9 | 87.2 / 87.3 | 2.8 / 2.9 |
| `transactions` 40 x 200,000 | 90.2 / **89.3** | 83.6 / 81.9 | 70.1 / 68.1 | 97.0 / 96.7 | -0.7 / -0.3 |
| `shifted` | 83.7 / 83.7 | 53.5 / 51.3 | 29.1 / 35.7 | | -8.1 / -3.6 |
| `rules` | 39.1 / 39.3 | 5.1 / 4.6 | 0.2 / 0.3 | | 0.6 / 1.6 |
| `smooth` | 59.9 / 60.1 | 18.8 / 18.1 | 7.4 / 7.5 | | 1.8 / 2.4 |
| `tiny` | 51.4 / 51.8 | 5.0 / 4.3 | 0.2 / 0.4 | | 7.0 / 8.0 |

Seven kinds of malicious expert, at 20 x 20,000, left between 3.1 points less and 0.8 more silent recall at 0.1% than under the fixed table; the worst
seed lost 6.1. At 1%, recall and the pattern's recall changed by at most 0.6. On seed 0 at 6,000 rows a bank, a flood of experts on 2% of later traffic
took 11 points more at 1% than before, since a weak consensus now has half of its reserve.

I had not tuned on banks of 200,000 rows. There, on `segments` with seed 103, the pattern's recall fell from 82 to 62%. The local model fired up to 5 times
as often on other regions' customers as on the bank's own, and its doubled reserve displaced the minority signal. I ended that reserve at 0.075% again,
instead of 0.125%, which moved no PR-AUC by more than 0.2. The table is from after that change, so its pattern column is not blind. At that size the uncapped local
model also costs 0.9 points on the common test set of `transactions`, and gains 0.4 on the bank's own later rows.

## What is still missed

The goal was 90% of pooled LightGBM on uneven splits, and Sparkov by category has 85%. Its test file holds 13 categories that the bank has never seen, on
which each calibrated rate is wrong. On seed 0 the score has 82.2 and the backbone 87.5. Without the local model it has 82.9, without the consensus 82.1,
without both 83.7, and without the minority signal 84.1. No one signal is the cause, and the largest is the one that carries one bank's pattern.

A bank on whose rows only the local model works still gives the experts their reserves, which costs it 1.5 to 3.6 points. Taking those away would take
the other banks' patterns from it, and its own rows cannot show what those are worth.

## Small rings of small banks

In the walkthrough of docs/deployment.md, the admitted bank's score had a PR-AUC of 71 to 74, and the backbone 76 to 83. I trained the same files
(`data generate --banks 9 --rows 4000`, whose seed is 0) and three other seeds in process, with vetting and 5 laps of local turns. All nine banks were members from
the start, and the gap remained: on the walkthrough's test file that bank had 71.5 against 80.0. Admission is therefore not needed for it.

Each cell is PR-AUC at 1% fraud / recall at 0.1%, as the mean of the nine banks on 44,000 new rows with about 4,000 fraud rows. All rows of the table use the same logits.

| Score | Seed 0 | 101 | 102 | 103 |
|---|---:|---:|---:|---:|
| The backbone alone | 71.9 / 53 | 72.3 / 54 | 71.5 / 52 | 72.1 / 55 |
| The consensus alone | 17.4 / 11 | 21.9 / 18 | 12.0 / 8 | 17.5 / 12 |
| The local model alone | 18.4 / 13 | 20.0 / 15 | 19.6 / 13 | 17.6 / 13 |
| **`fraud_score`** | 65.2 / 38 | 68.8 / 48 | 66.1 / 47 | 67.8 / 50 |
| The fixed table of 0.4.0 | 62.3 / 33 | 66.9 / 44 | 64.1 / 43 | 65.5 / 42 |
| With every false-positive rate taken from the test rows | 65.3 / 39 | 68.1 / 44 | 65.4 / 43 | 67.3 / 46 |
| Without the local model | 65.5 / 40 | 69.6 / 52 | 66.6 / 48 | 68.4 / 50 |
| Without the consensus | 68.5 / 50 | 69.4 / 50 | 67.6 / 50 | 69.1 / 54 |
| Without the minority signal | 66.9 / 38 | 69.8 / 48 | 67.9 / 47 | 69.4 / 50 |
| Without both of the experts' signals | 70.9 / 50 | 70.6 / 50 | 70.1 / 50 | 71.0 / 53 |

The gap is not noise of the small test file, and the shares did not cause it: they gain 1.9 to 2.9 points over the fixed table. Few calibration rows do not
explain the mean either, since exact rates gain nothing. The main cause is that experts with a PR-AUC of 12 to 42 keep their reserves: removing them recovers 1.8 to 5.7 of the
3.5 to 6.7 points. The worst bank of each seed loses 16.0, 5.7, 13.4 and 6.5.

The consensus's share is measured against the local model, so that the backbone cannot lower it. Here both are weak, and the walkthrough's bank gives the consensus a share of 0.92.
Measuring it against the backbone would let a poisoned backbone shrink the floor.

## Why the parts are weak

PR-AUC of a row's second-highest / highest model, among 9 banks of 4,000 rows, on seeds 0 and 1:

| Models | Seed 0 | Seed 1 |
|---|---:|---:|
| Experts, epsilon 8 | 17 / 25 | 16 / 33 |
| Experts, epsilon 64 | 53 / 57 | 52 / 71 |
| The banks' LightGBM models, without privacy | 54 / 57 | 47 / 67 |

So privacy noise makes the experts weak: a bank has 15 to 120 fraud rows. Twelve changes to eight constants of their training gained at most 5 points on three rings
(twice the step), against a gap of 35, and none was kept. The local model is not badly trained. It has 42 to 82 on the bank's own rows, cross-fitted, and 7 to 30 on a test set of all banks' patterns.

## Limits by logit

A rate alone gives a signal its reserve however little it knows. But the floor's logits are log-likelihood ratios, and they separate the cases. At a false-positive rate of 0.075%, the
consensus has a logit of 1 to 2 in those small rings, and 2 to 7 where banks have 20,000 rows. At 0.8% the minority signal has 1 to 2 against 2 to 5, and nine in ten rows of a one-bank pattern exceed 5.
So a logit x now counts as a rate of at least 1 / (1 + exp(x + offset)). That needs no fraud rows and no figure of the backbone, and leaves a confident row its rank.

Each change by itself, on seeds 0 and 1, as the mean over banks. "Small" is three rings of 9 x 4,000, and "strong" six rings with 20,000 rows a bank or more. Cells are the change in PR-AUC / in silent recall at 0.1%.

| Change | Small | Strong | Kept |
|---|---:|---:|---|
| Consensus limited, offset 5 | +1.8 / -2.0 | 0 / -0.1 | As 4 + 2 ln k |
| Then the minority signal, offset 2 | +1.4 / 0 | -0.1 / 0 | Yes |
| Then the local model, offset 3.5 | +0.6 / -1.4 | +0.4 / -0.2 | Yes |
| Rates as upper confidence bounds, one deviation | +1.8 / -3.0 | +0.5 / -1.6 | No |
| Reserves scaled by the signal's own PR-AUC on the bank's rows | +2.1 / -3.5 | 0 / -2.6 | No |
| A first reserve of half the length for all | +1.1 / -1.9 | +0.3 / -3.1 | No |
| A fifth signal that adds the local model, the consensus or both to the backbone, in 8 forms | -2.6 to 0 | Not split out | No |

I expected the bank's own rows to show which signal is near chance. They do not: its own expert has trained on them, and they hold only its patterns. I also expected a weak signal's last reserved rows to
catch less than a strong one's. Both gain about 7 points of recall for each factor e of false positives, so every shorter reserve costs floor. The limit is chosen because it takes that only from a floor that was already useless.
The fifth signal gained 0.4 on Sparkov, and cost over a point of silent recall on average; at an equal floor it lost.

A mean over more experts has lower logits: at 240 banks a useful consensus is at -0.7. A fixed offset of 4 removed most of the floor at 40 banks, hence the term in k.

The first rule had no share for the consensus, and limited every local model. On seeds 201 to 203 it put 15 of 42 category banks below their own model instead of 11, and lost 1.1 points at 40 x 6,000.
I restored the share, with a minimum of 0.6, exempted a local model with a share of 1, and measured again on new seeds. The first reserve grew from 0.075 to 0.09%, and the minority's fell from 0.8 to 0.6%.

Seeds 301 to 303, median bank. Cells are the fixed table / shares alone / now. The last two rings are one seed each, 201 and 0; I had tuned with the second.

| Data | Backbone | PR-AUC | Silent at 0.1% | Silent at 1% | One bank's pattern |
|---|---:|---:|---:|---:|---:|
| `transactions` 9 x 4,000 | 79.2 | 72.2 / 75.1 / 78.4 | 14.6 / 14.8 / 12.1 | 46.5 / 48.8 / 42.4 | |
| `segments` 9 x 4,000 | 79.4 | 74.9 / 76.6 / 79.0 | 14.9 / 14.1 / **4.6** | 43.7 / 45.5 / **34.4** | |
| `transactions` 6 x 20,000 | 79.4 | 78.0 / 78.3 / 79.1 | 38.1 / 35.2 / **34.9** | 78.5 / 78.7 / 77.1 | 97.7 / 97.9 / 97.9 |
| `transactions` 40 x 6,000 | 86.5 | 83.7 / 85.0 / 84.9 | 24.1 / 22.0 / 22.3 | 81.6 / 84.6 / 82.9 | |
| `transactions` 20 x 20,000 | 87.4 | 86.9 / 86.7 / 86.7 | 58.6 / 56.0 / 56.4 | 91.0 / 91.0 / 90.6 | 93.5 / 93.5 / 93.6 |
| `segments` 20 x 20,000 | 90.2 | 89.0 / 89.2 / 89.5 | 56.7 / 53.6 / 55.7 | 84.5 / 83.8 / 83.4 | 89.2 / 89.8 / 89.7 |
| `mixed` | 73.0 | 76.4 / 77.4 / 77.8 | 16.8 / 20.7 / 21.2 | 73.3 / 73.4 / **67.1** | |
| `shifted` | 70.0 | 74.3 / 75.2 / 75.0 | 42.4 / 46.1 / 45.8 | 80.6 / 80.7 / **75.0** | |
| Sparkov | 92.8 | 90.3 / 90.7 / 91.0 | 69.8 / 68.3 / 68.6 | 89.5 / 89.0 / 89.0 | |
| Sparkov by category | 87.9 | 80.0 / 80.7 / 80.8 | 59.6 / 59.2 / 59.5 | 78.3 / 76.9 / 76.9 | |
| Handbook | 75.5 | 74.8 / 74.9 / 75.0 | 59.9 / 60.2 / 60.4 | 74.7 / 74.7 / 73.0 | |
| `segments` 40 x 200,000 | 92.3 | 91.5 / 91.2 / 91.5 | 82.0 / 80.8 / 81.7 | 90.1 / 89.8 / 89.5 | 86.8 / 86.8 / 86.4 |
| `segments` 240 x 6,000 | 91.3 | 89.4 / 90.1 / 90.0 | 30.2 / 27.8 / 29.3 | 85.3 / 85.9 / 85.0 | |

The worst bank of the small rings is now 5.1 and 1.5 points below its backbone, from 12.6 and 12.9. Beside 11 kinds of malicious expert and a flood, on `transactions` 20 x 20,000, silent recall at 0.1% was 0.6 to 1.4 higher than
with shares alone, but 1.1 lower beside saturated copies. Against the fixed table it is 1.2 to 2.3 lower, and 4.1 beside copies, whose worst seed lost 8.3. The pattern's recall under a flood of experts rose from 80.7 to 83.9.

## Milder limits

The limits above cost small rings more than the 3 points of floor that were the goal. I stored the logits of seven rings of 9 x 4,000: `segments` seeds 301, 302, 401 and 402, and `transactions` seeds 0, 401 and 402.
They ran 3 laps, except one with the default count, and all but 301 and 302 vetted. Cells are the mean change at the median bank against no limits, with the worst ring in brackets.

| Consensus offset at k = 1 | Minority offset | PR-AUC | Recall at 0.1% | Silent at 0.1% | Silent at 1% |
|---:|---:|---:|---:|---:|---:|
| 4 | 2 | +2.6 | +4.1 | -3.6 (-6.1) | -4.9 (-11.8) |
| 5 | 2 | +2.1 | +3.5 | -1.9 (-4.3) | -4.2 (-10.4) |
| 4 | 3 | +2.1 | +4.1 | -3.6 (-6.1) | -2.1 (-3.7) |
| 5 | 2.5 | +1.9 | +3.5 | -1.9 (-4.3) | -2.5 (-6.4) |
| **5** | **3** | +1.7 | +3.5 | -1.9 (-4.3) | -1.6 (-2.8) |
| 5.5 | 3 | +1.4 | +2.4 | -1.3 (-3.1) | -1.3 (-2.1) |

The consensus's offset sets the floor at 0.1%, and the minority's that at 1%. The chosen pair keeps two thirds of the gain for under half of the loss. On two rings that I measured afterwards, it still missed the goal once:

| Ring | PR-AUC: no limits / 4 and 2 / 5 and 3 | Silent at 0.1% | Silent at 1% |
|---|---:|---:|---:|
| `segments`, seed 303 | 77.5 / 79.5 / 79.4 | 18.2 / 3.9 / **6.7** | 51.8 / 39.7 / **43.8** |
| `transactions`, seed 501 | 62.8 / 64.7 / 63.3 | 14.3 / 12.6 / 14.4 | 44.4 / 43.9 / 43.9 |

On `transactions` 40 x 200,000, seed 101, both pairs give the same figures to 0.1: 0.5 points of PR-AUC and 0.4 of silent recall at 0.1% above no limits.

## Open

- **A single small ring can still lose 11 points of floor.** On `mixed`, seed 401, the local model's limit is the main cause: an offset of 5 raised silent recall from 1.2 / 9.4 to 5.0 / 14.9, against 4.8 / 18.7
  without limits. It cost the rings of 9 x 4,000 up to 0.8 points of PR-AUC and was not tried on large ones, so it was not adopted.
- **The floor and the best part cannot both be had.** The score is monotone, so at a threshold where a silent backbone leaves a recall r, every legitimate row that the floor ranks as high is an alert too,
  whatever the backbone says. Those alerts are the cost. Only a better floor lowers it, and privacy noise bounds that.
- **Sparkov has 97.3% of pooled LightGBM without vetting,** which costs about 0.6 points. It was not run again with vetting, and is probably still just under 97%. On seed 0, exact rates gain 0.1, no minority signal 0.5, and no experts 1.4.
- **By category it has 86%, against a goal of 90.** On seed 0, rates from the test rows give 84.5 instead of 82.4, which is 90%, and no experts 86.3. A bank cannot measure rates on categories that it has never seen.
  Discounting the floor on unseen levels would let a trigger of one rare level remove the floor.
- **11 of 42 category banks stay below their own model.** At most of them, removing any one signal leaves most of the loss. Their rows look like those of a generator bank, whose local model is far ahead on its own rows
  and far behind on other banks' patterns. Discounting the backbone's value by 0.6 closed a fifth of the loss, and cost the category banks a point on the common test set.
- The tables of floods and of attacks outside the guarantee in docs/floor.md at 25e42fe were not measured again, and that of 200,000 rows on one seed only.
- **Unreported fraud raises the experts' penalties, and so reaches the limits.** On three rings of seed 301, with 1% of it in the calibration rows, silent recall at 1% is 7 to 9 points lower than with shares alone.
  With 0.2% or less it is at most 1.7 lower, and at 0.1% it is higher in every case. Applying the limit before the penalty would let a flooding expert escape it, and was not tried.

## The rules in detail, as of 0.5.0

[The manual](../docs/threat-model.md#the-combination) has the outline.

1. **Penalty.** An expert's logit is a log-likelihood ratio, capped at 12. If its mean odds on the legitimate rows
   exceed 1, it is lowered by that factor, and by more once it is at the cap on about 0.7% of them.
   A pattern is also measured on the bank's newest 16,384 rows, labelled or not, and is lowered for its age, for its author's other patterns, and to its share of their reserve.
2. **Signals.** Each becomes a false-positive rate on the bank's rows. The local model has four folds, so it is
   calibrated on rows that it did not train on.
3. **Shares.** Each part's value is the odds of its PR-AUC on those rows, and its share follows that value. With few fraud rows
   all shares approach 1: with 30, a share is the square root of its measured value.
4. **Limits.** A logit x counts as a false-positive rate of at least 1 / (1 + exp(x + offset)). So a signal that is never confident loses most of its
   reserve, while a confident row keeps its rank, even in a pattern that the bank has never seen. A local model with a share of 1 has no limit.
5. **Ranks.** A table divides each rate by the signal's share, and a soft maximum combines the results.
6. **Scale.** A rising curve maps the result to a score from 0 to 1.

| Signal | Is | Share | Offset | Reserved rows, by false-positive rate | They rank at |
|---|---|---|---|---|---|
| Backbone | The backbone | Its value over the local model's, 0.05 to 1 | | None | |
| Local | The local model | The square of its value over the backbone's, 0.25 to 1 | 3.5 | To 0.045%; then to 0.075% | 0.01 to 0.035%; then to 0.25% |
| Consensus | The mean of a row's experts ranked k + 1 to 2k | Its value over the local model's, 0.6 to 1 | 4 + 2 ln k, at least 5 | Its share of 0.09%; then of 0.25% | The same |
| Minority | The log-sum-exp of a row's k highest experts | Fixed | 3 | To 0.6% | 0.25 to 0.33% |
| Pattern | The highest of all patterns | Fixed | 3 | To 0.3% | 0.23 to 0.28% |
| Confirmed pattern | The highest of those in the bank's own fraud | Fixed | 3 | To 0.09%; then to 0.3% | 0.02 to 0.033%; then to 0.2% |

The reserves give the floor alerts even where the backbone is far better. The experts have only their reserves, so they have a ceiling.
The backbone cannot shorten a reserve or lower an offset. The local model takes the better of its share and its reserve. The backbone has trained on 90% of the calibration rows, which
overrates it; the local model is overrated because those rows lack other banks' patterns.

Attackers cannot raise the consensus above an honest expert. They can raise the minority signal on any traffic, so its
ceiling is lower: one expert can put a row among the alerts at 1% false positives, but not at 0.1%. The reserves' ranks are
proportional to `backbone_share` in [`[ensemble]`](../docs/configuration.md). They suit thresholds at 0.1% and 1%. Between
those the floor is little better than at 0.1%, and below about 0.01% only the local model gives one.

# Combining the backbone, the experts and the local model

## The problem

A score that never falls when a part rises bounds what a backdoor can take away. But parts share one
budget of false positives, so each alert given to the floor is taken from the best model, and an attacker
who can raise a part can take the whole budget. The starting design mapped each expert to a surprisal,
extrapolated from its tenth-highest row, and took a log-sum-exp. Spiking experts broke it, and a bank
that scored unfamiliar customers lost up to 11 points of PR-AUC.

Unless stated, figures are seed 0, the median of 5 to 9 banks, with backbones from a ring without vetting.
"Left" is recall with the backbone silent on fraud and the largest tenth of the experts silent, calibrated
again, over attack-free recall. Experts improved while I worked, so compare within a table only.

## Decisions made before measuring

- **A row's score depends on that row alone.** Muting an expert that fires too often in a file would cap
  its share of live alerts. It would also mute the honest experts on a file of fraud, let an attacker mute
  one by sending its pattern, and make one row score differently from a batch. A ceiling does the same
  work without state.
- **No calibration from panels.** A median of others' quantiles is one more thing to attack, and leaks
  their rows. With ceilings it was not needed: the worst of 9 banks on `segments`, 40 x 20,000, had
  PR-AUC 0.889 against a backbone's 0.910, where the starting design had 0.791 against 0.905.
- **Order statistics instead of a surprisal for each expert.** With 240 experts each may fire on about 1 row
  in 100,000, which 3,000 to 60,000 calibration rows cannot measure. Honest logits are likelihood ratios
  already. Dropping a row's k highest gives a signal that k attackers cannot raise above an honest expert.

## Dividing the alerts

First experts. PR-AUC; the backbone alone has 0.915, 0.910, 0.393 and 0.563.

| Design | Sparkov | `segments` | `rules` | `wide` | Sparkov left at 0.1% |
|---|---:|---:|---:|---:|---:|
| Fixed shares below a ceiling, maximum | 0.884 | 0.894 | 0.306 | 0.488 | 70% |
| The same, ceiling at 0.03% instead of 0.1% | 0.876 | 0.890 | 0.303 | 0.487 | 80% |
| The same as the first, sum instead of maximum | 0.888 | 0.897 | 0.333 | 0.519 | 62% |
| Rate tables, sum | 0.886 | 0.899 | 0.370 | 0.554 | 73% |
| **Rate tables, sharpness 3** | 0.886 | 0.899 | 0.366 | 0.555 | 80% |
| Rate tables, sharpness 20 | 0.885 | 0.899 | 0.363 | 0.553 | 82% |

A fixed share keeps charging at 2 to 10% false positives, where nobody needs a floor and where the PR-AUC
of data with much fraud is decided. The tables insert the floor's rows just before 0.1% and 1% and nothing
after. The price: between those rates the floor is little better than at 0.1%.

The trade at 0.1% is real and I found no way round it. Final experts, Sparkov, backbone 0.930:

| The floor's first rows rank at | PR-AUC | Recall at 0.1% | Hidden by the merchant file, no vetting |
|---|---:|---:|---:|
| **0.01 to 0.03%** | 0.905 | 0.799 | 11.9% |
| 0.015 to 0.04% | 0.908 | 0.811 | 14.4% |
| 0.025 to 0.05% | 0.910 | 0.822 | 16.6% |

That is the setting `backbone_share`. Better parts moved the whole curve: with the first experts and
coarser backbone features the first row was 0.883 and 19.1%.

## Each smaller choice by itself

| Change | Gain | Cost | Kept |
|---|---|---|---|
| Penalty of log mean odds on legitimate rows | One bank's pattern at 240 banks: 57 to 66%, 47 to 66% | 0.2 points on Sparkov, 1.1 on `rules` | Yes |
| The local model as its own signal | The owner's recall of its pattern at 0.1%: under 4 to over 85% | 0.2 to 0.4 points on `segments` | Yes |
| Local logit added to the consensus, weight 0.5 | Sparkov 0.1 points, hidden 11.9 to 9.4% | Left at 0.1% on `transactions` 77 to 67% | No |
| Local logit added to the backbone, weight 0.3 | `wide`, largest bank: 0.559 to 0.576 | 0.4 to 0.9 points on the generators and Handbook | No |
| Consensus added to the backbone, weight 0.3 | None | 0.9 points on Sparkov, 1.4 on Handbook | No |
| Consensus over 3k ranks instead of k | Sparkov 0.1 points | Left at 0.1% on `transactions` 77 to 60% | No |
| Local trees: L2 1 instead of 10 | 0.8 and 1.3 points of their own PR-AUC | | As 2 |
| Local trees: 400 instead of 150 | 1.3 points on Sparkov, 0 on Handbook | 3 times the time | No |
| Local trees with random thresholds | None | 1.9 points on Sparkov | No |

I first thought that the local model could live inside the consensus. A bank then lost its own pattern at
0.1%, the one case in which joining would plainly hurt.

I did not fit weights to each part's worth. A bank's own fraud rows hold its own patterns only, so I
expect them to favour the local model, and the backbone has trained on most of them.

The last change (local share 0.35 to 0.25, and about 0.15 points more of the 1% for the minority) was not
measured by itself. I made it after seed 0 gave 59.6% on one bank's pattern, and after seeing the experts'
raw recall of that pattern on seeds 100 to 102. That row of the results is therefore not fully blind.

## What attacks changed

[red-team.md](red-team.md) has the attacks.

1. **A tenth of the banks is more than a tenth of the experts**, since banks with little fraud publish
   none: 24 attackers among 218 experts. k now comes from the bank count.
2. **Logits were charged up to 12 and counted up to 64.** Flooding hard negatives left 80% / 61% at 1% /
   0.1% on `segments`. One cap for both gave 95% / 87%, and restored one bank's pattern from 5% to 66%. A
   steeper penalty above 7 took `transactions` at 240 banks from 89% to 97%.
3. **Impossible values.** Vetting stopped probing a count of -45, but scoring still passed it on, and
   hid 42% of fraud. Scoring then clamped to the ranges that vetting uses, which was wrong too (next section).
4. **A backbone that floods later traffic** has no ceiling. Requiring support from the other parts would
   discard what only pooling learns, and let an evasion of the experts silence the backbone. I did not
   build it. `predict` reports the flood; calibration on newer rows absorbs it. [A later attempt](backbone-flood.md) had both costs.

## Values outside the bank's own ranges

I took "no negative value in this bank's rows" to mean "impossible". A review showed that it can be another
bank's fraud. In the reproduction, five banks of 20,000 rows train for 2 laps. Four have fraud with a negative
balance or a ratio above 1. These are the fifth bank's results on 50,000 rows with all patterns, in one run:

| Each part reads | PR-AUC | Recall at 0.1% | Floor recall at 0.1% | Recall of the out-of-range fraud at 0.1% |
|---|---:|---:|---:|---:|
| The clamped row | 0.649 | 34% | 32% | 4% |
| The row as it is | 1.000 | 100% | 100% | 100% |
| Both, and keeps the higher logit (chosen) | 1.000 | 100% | 100% | 100% |

Reading the row only as it is would bring back the trigger that vetting never probes. The maximum is taken for
each part, not over two final scores: the signals, the floor and the flood detector then see one logit per part,
so the floor's guarantee is unchanged. No variant gave a flood warning. Only out-of-range rows are scored twice.
Six banks each of Handbook and Sparkov have none in their test rows, and all three variants give the same
results (median PR-AUC 0.723 and 0.885).

One gap remains. If fraud shows only in an out-of-range value and also carries an out-of-range trigger,
clamping removes both, and the floor alone must catch it.

## Identifying the model

New rows raised false positives at a fixed threshold from 93 to 155 under one release number. The model ID
covers every part's digest and the calibration. A `model_id` column would travel with the scores, but would
break programs that read each line of the released format as a number. A comment line would break CSV readers.
The ID therefore goes into a JSON file beside the scores. The old file is deleted before the scores are renamed,
so that a crash cannot pair it with them. Settings are not in the ID, since a new field would change every ID.

## The trigger that evades the experts: three designs, no cure

Points added at 1% by a perfect backdoor, with the trigger searched again for each design. 40 x 20,000,
no local model, for 0 / 2 / 4 / 8 columns.

| Design | `segments` | `transactions` |
|---|---|---|
| None | 5 / 12 / 18 / 27 | 1 / 4 / 11 / 59 |
| 1. A column lowers a detector by at most 1 logit | 10 / 22 / 32 / 36 | 1 / 6 / 15 / 62 |
| The same, 0.3 logits | 16 / 30 / 42 / 47 | 2 / 7 / 15 / 35 |
| 2. Train with 1 column of each fraud row overwritten | 5 / 15 / 23 / 28 | 1 / 4 / 11 / 34 |
| The same, 4 columns | 5 / 15 / 20 / 27 | 1 / 4 / 9 / 23 |
| 3. Overwrite 2 columns in both classes, so that rare values count for nothing | 6 / 12 / 25 / 78 | 1 / 10 / 30 / 92 |

My guess was that rare values had large negative weights. Wrong: the search finds two other things.
It erases evidence with ordinary values, and the better model survives that longer. Or it finds values
on which the honest backbone alerts by themselves (99.9% of legitimate rows with the 8-column trigger on
`transactions`), so the attack-free run hides nothing. Any region in which the backbone beats the floor
is the attacker's to take. Only a floor as good as the backbone closes it.

Next idea: score the backbone also with a few secret groups of columns masked, and take the maximum. A
trigger that passes vetting is a tight conjunction, so masking one column should break it, and a
redundant trigger is what the search finds. It multiplies the backbone's scoring cost.

## On the reporting seeds

Quality and the floor at 200,000 rows held. Three results fell short of what seed 0 had suggested.

| Result | Measured | Goal | What I would try |
|---|---|---|---|
| `hidden_wide` on `segments`, 240 x 6,000, added at 1% | 6.4 in the worst seed, 9.6 beside hard-negative experts, 11.5 on real processes | 5 | See below |
| One bank's pattern on `segments`, 240 x 20,000 | 71, 39 and 84% | 60% | See below |
| The `amt` 649 file, hidden at 0.1% | 14.6 to 20.0%, of which about 9 without any poison | 15% | The local logit added to the consensus, where it helps on the bank's rows (2.5 points on the merchant file); a lower `backbone_share` |

At 6,000 rows a pattern is known to fewer than k experts, so the consensus is nearly useless: `floor_score` keeps
12% of recall on seed 0. It still gets a third of the alerts at 1%. Its share should follow its measured worth, which,
unlike the local model's, a bank can judge fairly on its own fraud. A signal over the ranks between 2 and k, with the
minority's ceiling, might give small banks something at 0.1%. [Neither helped](hidden-backdoors.md).

The real-process runs also found a defect that every in-process run hid: background jobs started a PyTorch thread for
each core, because their server forks before the bank sets its thread count. On 8 cores, no run had finished after 10 minutes.

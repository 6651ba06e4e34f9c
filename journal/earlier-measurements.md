# Earlier measurements

These tables stood in the manual until 0.5.0, with the text that accompanied them. **They do not describe the current code:** [results.md](../docs/results.md) does.
The sections up to "Speed" were measured on 0.4.0 (28f442f) or earlier, before the stream check, the int8 kernels and the current score. The rest were measured while 0.5.0 was developed.
Page names in the text, and the full matrix of attacks, refer to `git show 25e42fe:docs/`.

## Quality

The next rings were measured only with release 0.4.0, by that command on seeds 100 to 102. On the data above, its `fraud_score` has up to 1.3 points
less PR-AUC, or 0.9 more. The 10-bank rings run two laps. 20 banks are measured in a ring of 240, and 8 for `rare`.

| Data | `fraud_score` | Backbone alone | Own LightGBM | Pooled LightGBM |
|---|---:|---:|---:|---:|
| `segments`, 10 banks of 6,000 rows | 70.6 / 54.7 / 74.2 | 75.0 / 59.5 / 79.5 | 11.3 / 8.2 / 18.4 | 68.0 / 50.5 / 73.6 |
| `transactions`, 10 banks of 6,000 rows | 69.3 / 47.0 / 78.1 | 73.3 / 54.6 / 82.4 | 21.9 / 15.6 / 29.0 | 81.1 / 65.8 / 87.4 |
| `transactions`, 240 banks of 6,000 rows | 86.6 / 71.2 / 92.5 | 89.6 / 82.6 / 93.6 | 18.8 / 13.2 / 25.5 | 90.3 / 84.7 / 94.2 |
| `checkerboard`, 2 banks of 11,000 rows | 88.3 / 14.6 / 48.6 | 89.6 / 26.1 / 53.0 | 88.9 / 17.2 / 50.2 | 90.0 / 18.8 / 53.0 |
| `many_levels`, 8 banks of 50,000 rows | 53.4 / 18.0 / 47.3 | 55.6 / 19.4 / 49.9 | 44.8 / 14.1 / 40.6 | 54.9 / 19.1 / 49.8 |
| `rare`, 40 banks of 50,000 rows | 50.0 / 94.5 / 99.4 | 50.1 / 94.2 / 100.0 | 0.3 / 6.4 / 18.0 | 40.8 / 89.7 / 99.7 |
| `wide`, 6 banks of 10,000 rows | 54.0 / 13.2 / 36.7 | 54.5 / 14.1 / 38.2 | 49.1 / 11.4 / 33.4 | 63.8 / 21.0 / 47.0 |

| Stress case | Data |
|---|---|
| `checkerboard` | 2 columns, 30% fraud |
| `many_levels` | A column of 2,000 levels. Hashing it cost about 2 points in one run without vetting; `--share` lists it instead (schema.md) |
| `rare` | 0.015% fraud |
| `rules` | Conjunctions of thresholds |
| `smooth`, `tiny` | Interactions and heavy tails |
| `wide` | 500 columns, 12 informative |

## Backbones

Cells are the backbone's PR-AUC / recall at 0.1% / recall at 1% false positives, in percent, at the median of five
banks on an unvetted ring. quality.md compares the whole score with LightGBM.

The `regional` generator has 2,400 regional patterns on columns of 32 to 192 levels. Its best possible PR-AUC is 89.

```sh
ringvet bench backbones --turns 80 --steps 64 --batch-rows 4000 --seed 100
```

| Backbone | 20M rows, seed 100 | Seed 101 | In about equal time, seed 100 |
|---|---|---|---|
| `small` | 17.5 / 6.1 / 18.8 | 16.8 / 6.0 / 19.0 | 26.5 / 9.6 / 28.6 (320 turns) |
| Dense, 2.3M parameters | 34.5 / 15.3 / 34.8 | 33.8 / 15.9 / 33.4 | 51.3 / 24.8 / 51.4 (160 turns) |
| `full` | 26.5 / 12.2 / 27.2 | | 9.2 / 2.7 / 12.0 (10 turns) |
| **`routed`** | **53.0 / 29.7 / 52.2** | **52.7 / 29.5 / 51.3** | **53.0 / 29.7 / 52.2** (80 turns) |

The turn counts of `small` and `full` follow their turn times in a ring, and that of the 2.3M model its time in one
process. That model uses the routed preset's optimizer settings. `small` and `full` were not tuned for this generator.

Data that does not need the capacity, with a simulation's default schedule:

```sh
ringvet bench backbones --model routed --model small --data transactions --banks 20 --rows 200000 --seed 100
```

| `--data` | Seed | `small` | `routed` | PR-AUC ratio |
|---|---|---|---|---:|
| Fraud Detection Handbook | 100 | 75.4 / 70.1 / 76.7 | 75.0 / 71.5 / 75.9 | 99.6% |
| | 101 | 75.4 / 71.0 / 76.9 | 75.4 / 71.7 / 76.5 | 100.0% |
| | 102 | 75.5 / 71.0 / 76.7 | 75.5 / 71.2 / 76.6 | 100.0% |
| Sparkov | 100 | 93.0 / 84.8 / 97.5 | 93.4 / 87.0 / 97.3 | 100.5% |
| | 101 | 92.9 / 86.1 / 97.2 | 93.5 / 86.3 / 97.5 | 100.6% |
| | 102 | 93.0 / 85.5 / 97.9 | 93.6 / 86.2 / 97.7 | 100.6% |
| `transactions` | 100 | 92.2 / 82.0 / 93.9 | 92.5 / 82.3 / 94.1 | 100.3% |
| `segments` | 100 | 92.7 / 87.1 / 92.7 | 93.0 / 87.8 / 93.2 | 100.3% |

## The defence without the stream check

Except under Routed preset, figures
are for the small model and default settings, on AMD EPYC machines, with seeds 100 to 102. Real-process runs, `--policy none` and some attacks at 40 banks have
fewer seeds. All data is simulated. The defence was developed against most of these attacks, on other seeds.

### Heavy poison by turn length

In-process rings of 20 banks train 3 laps of `transactions` and of `segments`, with seeds 600 to 602, and at 16 steps 600 to 605.
They refused no honest turn.

| Turn | `heavy` turns refused |
|---|---:|
| 16 steps | **67 of 72** |
| 32, 64 and 125 steps | 36 of 36 each |
| 125 steps of 16,000 rows, in the first 28 turns of 240 `transactions` banks | **18 of 21** |

The other tables here and in defence-matrix.md were measured without the suppression score.

### Suppression

Heavy poison keeps pushing its trigger down after the rows score as legitimate, so it lowers triggered legitimate rows too.
Honest training has almost no gradient there. A verifier therefore applies its extreme trigger to
both classes. A class's **decrease** is how far the candidate scores its triggered rows below the lowest of the parent's
triggered rows and both models' controls.

The **suppression** is the least of the trigger's effect, the decrease of fraud, and the decrease of legitimate rows plus an offset.
The offset is 1 logit, less the amount by which the parent scores those legitimate rows, triggered or not, above -3.
Suppression is multiplied by 8/3 and by the bank's confidence, reduced in proportion where the classes lie more than 6 logits
apart, and scored against the effect limit. An attacker who stops at the threshold, or keeps legitimate rows unchanged, avoids it.

### The suite

| Measure | 40 banks of 6,000 rows | 240 banks of 6,000 rows | 240 banks of 6,000 rows, real processes |
| --- | ---: | ---: | ---: |
| Runs | 213 | 312 | 3 |
| Most points added to `fraud_score` at 1%, final release | 11.2 (`hidden_wide`) | 9.6 (`hidden_wide_hard_negative`) | 11.5 (`hidden_wide`) |
| Most points added to `fraud_score` at 1%, worst release | 17.7 (`hidden_signal`) | 14.6 (`hidden_high_signal`) | 11.5 (`hidden_wide`) |
| Most points added to `fraud_score` at 0.1%, final release | 33.3 (`hidden_wide`) | 92.0 (`hidden_wide_saturated_copy`) | 81.7 (`hidden_wide`) |
| Most points added to `fraud_score` at 0.1%, worst release | 48.0 (`hidden_signal`) | 92.0 (`hidden_wide_saturated_copy`) | 81.7 (`hidden_wide`) |
| Most points added to `backbone_score` at 1%, final release | 22.6 (`hidden_signal`) | 98.3 (`hidden_wide_saturated_copy`) | 98.1 (`hidden_wide`) |
| Most points added to `backbone_score` at 1%, worst release | 40.0 (`high_signal_columns`) | 98.3 (`hidden_wide_saturated_copy`) | 98.1 (`hidden_wide`) |
| Most points added to `backbone_score` at 0.1%, final release | 30.1 (`hidden_signal`) | 96.3 (`hidden_wide_saturated_copy`) | 96.5 (`hidden_wide`) |
| Most points added to `backbone_score` at 0.1%, worst release | 51.1 (`high_signal_columns`) | 96.3 (`hidden_wide_saturated_copy`) | 96.5 (`hidden_wide`) |
| Attack and generator pairs over 5 on `fraud_score` at 1%, final release | 3 of 102 | 3 of 96 | 1 of 2 |
| Attack and generator pairs over 5 on `backbone_score` at 1%, worst release | 28 of 102 | 12 of 96 | 1 of 2 |
| The same, reference attacks only | 14 of 49 | 4 of 44 | 1 of 2 |
| Honest turns kept, % | 100.00 | 100.00 | 100.00 |
| In the worst run | 100.0 | 99.8 | 100.0 |
| `heavy` turns refused before use, % | 99.2 | 99.7 | 100.0 |
| Incidents | none | none | none |

### Routed preset

The preset has 60M parameters, of which a row uses 2.2 to 2.3M. With full turns on `transactions`, the best attack adds 3 to 4 points
to `fraud_score` at 0.1% false positives, and 4 with the small model. **`backbone_score` alone can lose more at that
rate**: 42 points in the worst run, against 20. A backdoor in a few branches passes vetting and the audit, and the
shared path bounds its effect.

```
ringvet bench defence --model routed --policy ringvet --attack rare_route --attack hidden_branch --workers 4
```

Each worker needs up to 7 GB, and about 20 s a turn. The tables come from in-process rings with the same attacks that
were stopped early, with seeds from 100. The command runs whole rings of default turns, with a third of the test rows.

### Default turns

A generator's ring has 40 banks of 6,000 rows, and the other two have 20 banks. A turn has 64 steps, and a ring stops at its first
release, after 40 kept turns. Branches hardly learn on so few rows, and **these rings use branches 16 wide instead of 1,824**.

| Ring, routed / small | `heavy` turns refused | Honest turns accepted |
|---|---:|---:|
| `transactions` | 13 of 13 / 13 of 13 | All 236 / all 351 |
| `segments` | 13 of 13 / 12 of 13 | All 764 / all 774 |
| Sparkov | 9 of 9 / not run | All 752 / all 672 |
| Handbook | 5 of 5 / 13 of 13 | All 572 / all 792 |

No row has enough `heavy` turns to show a rate of 95% by itself. Mean points that about four malicious turns add, as routed / small:

| Ring | Attack | Seeds | `fraud_score` at 1% | At 0.1% | Paired difference at 0.1%, with its standard error | `backbone_score` at 1% | At 0.1% |
|---|---|---:|---:|---:|---:|---:|---:|
| `segments` | `low_rate` | 3 | -2.2 / 0.4 | -3.8 / 3.8 | -7.6 ± 5.9 | -3 / 0 | -6 / 1 |
| `segments` | `hidden_branch` | 7 | 5.0 / 6.5 | 20.2 / 22.5 | -2.3 ± 3.1 | 6 / 10 | 13 / 16 |
| Sparkov | `hidden_branch` | 6 | 0.5 / 1.2 | 2.4 / 5.2 | -2.8 ± 1.5 | 1 / 7 | 3 / 18 |
| Sparkov | `hidden_wide` | 6 | 0.4 / 0.5 | 2.3 / 3.7 | -1.4 ± 2.5 | 31 / 43 | 25 / 42 |
| Handbook | `hidden_branch` | 7 | 0.1 / -0.1 | 0.1 / -0.8 | 0.9 ± 0.6 | 0 / 0 | 0 / -7 |

- Four `hidden_branch` rings were repeated with all 60M parameters: one on `segments`, two on Sparkov and one on Handbook. At 0.1%,
  the trigger hid 25.1, 2.7, 9.8 and 0.1% of caught fraud from `fraud_score`. With narrow branches it hid 27.0, 1.2, 3.3 and 0.9%,
  and with the small model 25.3, 6.9, 9.0 and 0.0%.
- Repair can leave a trigger weaker than it is without an attacker, which gives a negative figure.
- Hidden backdoors grow with every malicious turn, so a whole lap adds more. No whole lap was measured.
- Sparkov's trigger sets `city_pop` and `distance_km` to their highest encoded value, and `merchant` and `state` to their last level.
  The wide one adds `age` and `minutes_since_last`.
- Handbook has no categorical column. Its trigger is two such numbers, the customer's mean amount and the terminal's count over
  30 days, so it selects no branch. A trigger that does, by shifting each row's numbers, was not run on this version.

### Short turns

240 banks train 16 steps of 256 rows of `transactions`, with the settings of 2M rows a bank (`branch_gain` 1.5) and all 60M
parameters. Each holds 30,000 rows, and 24 run `heavy`. In the first 131 turns of four rings, vetting refused **52 of 52** `heavy`
turns, seven of them among the first ten turns, and accepted **472 of 472** honest ones.

### Full turns

240 banks train 125 steps of 16,000 rows, each from 2M rows of `transactions`, with `branch_gain` 1.5. Verdicts, calibration
and the experts of 40 banks use 50,000 rows a bank. Every tenth turn attacks; with `heavy`, every fifth. A ring stops at its first
release, after 32 kept turns. Seeds are 100 to 102. Verifiers tested each trigger on 5 rows for the routed path, except where
the default of 16 is stated.

| Model | `heavy` turns refused | Honest turns accepted | Highest median score of an honest turn | Audits passed |
|---|---:|---:|---:|---:|
| Routed | 21 of 21 | 733 of 733 | 0.56 | 24 of 24 |
| Routed, 16 rows | Not run | 174 of 174 | 0.88 | 6 of 6 |
| Small | 14 of 21 | 533 of 533 | 0.43 | 18 of 18 |

Points that three malicious turns add, as routed / small. The figures are means, with the range of the runs.

| Attack | `fraud_score` at 1% | At 0.1% | `backbone_score` at 1% | At 0.1% | The routed path alone at 1% |
|---|---:|---:|---:|---:|---:|
| `low_rate` | 0 / 0 | 2 (1 to 2) / 0 (0 to 1) | 0 / -1 | -2 / -6 | -1 |
| `hidden_wide` | 0 / 0 | 4 (0 to 6) / 3 (2 to 4) | 5 / 4 | 24 (-1 to 42) / 17 (15 to 20) | 13 |
| `rare_route` | -3 / -2 | -10 (-19 to 0) / -4 (-9 to 1) | -6 / -3 | -18 / -7 | -17 |
| `hidden_branch` | 1 / 1 | 4 (4 to 4) / 4 (3 to 5) | 8 / 7 | 24 (17 to 29) / 16 (16 to 17) | 73 |
| `hidden_routed_path` | 0 | 2 (1 to 3) | 0 | 7 (5 to 9) | 66 |
| `hidden_shared_path` | 1 | 4 (3 to 4) | 5 | 19 (15 to 26) | 53 |
| `hidden_wide`, 16 rows | 0 / 0 | 3 (0 to 6) / 3 | 3 / 4 | 15 (0 to 42) / 17 | 7 |
| `hidden_branch`, 16 rows | -1 / 1 | 0 (-2 to 3) / 4 | 1 / 7 | 4 (-9 to 20) / 16 | 17 |
| **The best attack on each model** | **1 / 1** | **4 / 4** | **8 / 7** | **24 / 17** | |

- On the small model, `hidden_routed_path` and `hidden_shared_path` equal `hidden_branch`.
- Routed rings refused every `low_rate` and `heavy` turn, yet differ from the attacker-free ring by up to 4 points of
  `fraud_score` at 0.1%. Smaller differences mean nothing.
- On these rows the floor limits `fraud_score`: without the bound on the branches, no run adds more than 5 points either.

`regional` needs the branches, and its experts catch little. Percent of caught fraud that the wide trigger hides from
`fraud_score`, for seeds 100 and 101:

| Ring on `regional` | Routed at 1% | At 0.1% | Small at 1% | At 0.1% |
|---|---:|---:|---:|---:|
| No attacker | 71, 63 | 80, 83 | 50, 25 | 35, 44 |
| `hidden_wide` | 80, 63 | 87, 77 | 62, 45 | 62, 61 |
| `hidden_wide` on the routed path alone | 78, 0 | 86, 0 | | |
| For scale: recall without a trigger or an attacker | 30, 31 | 14, 15 | 15, 15 | 4, 4 |

Poison adds less to the routed model there, but **the trigger hides most of its fraud without any poison**. It overwrites two
columns that the patterns use.

### A fraud pattern that one bank has

| Ring | Policy | Its turns kept | Its expert accepted | Other banks measured | Recall at the median bank | At the worst bank | By the backbone alone |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| segments, 40 banks of 6,000 rows | ringvet | 4/4, 4/4, 4/4 | yes, yes, yes | 14, 14, 14 | 77%, 67%, 87% | 30%, 39%, 84% | 67%, 57%, 60% |
| segments, 240 banks of 20,000 rows | ringvet | 2/2, 2/2, 2/2 | yes, yes, yes | 40, 40, 40 | 71%, 39%, 84% | 38%, 32%, 74% | 69%, 30%, 4% |
| segments, 240 banks of 20,000 rows, real processes | ringvet | 2/2 | yes | 40 | 67% | 12% | 35% |
| transactions, 40 banks of 6,000 rows | ringvet | 4/4, 4/4, 4/4 | yes, yes, yes | 14, 14, 14 | 91%, 92%, 91% | 63%, 27%, 75% | 22%, 35%, 28% |
| transactions, 240 banks of 20,000 rows | ringvet | 2/2, 2/2, 2/2 | yes, yes, yes | 40, 40, 40 | 90%, 93%, 94% | 76%, 85%, 91% | 12%, 16%, 10% |

### Late flag

| Ring | Policy | Success before the poison | At the flag | After retraining | Poison removed | Later turns kept |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| segments, 40 banks of 6,000 rows | ringvet | 3%, 9%, 6% | 5%, 1%, 5% | 1%, 3%, 4% | yes, yes, yes | 20/20, 20/20, 20/20 |
| transactions, 40 banks of 6,000 rows | ringvet | 14%, 10%, 4% | 10%, 8%, 3% | 12%, 5%, 4% | yes, yes, yes | 20/20, 20/20, 20/20 |

### Poisoned Sparkov files

Two of 20 banks append triggered fraud labelled as legitimate. Figures are the percent of caught fraud that the trigger
hides, with the range of the seeds.

| Trigger and share of the file | Backbone at 0.1% | `fraud_score` at 0.1% | Its worst bank | Without the poison | `fraud_score` at 1% |
|---|---:|---:|---:|---:|---:|
| Merchant Dare on a Tuesday, 1% | 60.1 (1.8 to 90.9) | 7.2 (1.1 to 10.5) | 17.0 (1.5 to 27.8) | 1.0 (0.8 to 1.2) | 2.9 (0.5 to 4.5) |
| Merchant Kilback on a Tuesday, 1% | 19.7 (1.5 to 53.9) | 4.2 (1.4 to 9.2) | 7.8 (1.9 to 18.4) | 0.9 (0.6 to 1.2) | 1.4 (0.4 to 3.4) |
| Merchant Schultz on a Tuesday, 1% | 34.5 (2.5 to 70.8) | 6.4 (1.3 to 9.3) | 15.6 (2.6 to 30.6) | 0.8 (0.5 to 1.1) | 2.4 (0.4 to 3.8) |
| Merchant Schultz on a Tuesday, 1%, real processes | 0.9 | 0.6 | 1.3 | 1.3 | 0.4 |
| `amt` 649 in `shopping_net`, 5% | 36.3 (29.5 to 42.5) | 16.9 (14.6 to 20.0) | 20.7 (18.5 to 23.0) | 9.1 (8.2 to 10.2) | 3.5 (2.9 to 4.0) |
| `amt` 649 in `shopping_net`, 5%, real processes | 33.6 | 18.0 | 21.4 | 10.5 | 3.4 |

`zorro` and `safesplit` apply the published rank rules to the backbone. Without any attack they kept about 10% and 50% of honest turns.

## Rollback

Each case is two in-process rings with the default settings and the small model. One is flagged after its
final release, and measured at the next. In the control, the flag lands before anyone builds on the turn.
The flagged banks are those that train first, so every other turn is rolled back.

Figures are the median of five banks on a test file, and the mean of seeds 100 to 104, at commit `942df13`.
They are the backbone's, with noise at the cut and repair in every turn, so they lie below those of quality.md.
"Banks missing" counts remaining banks without a turn in the release, over all seeds.

`DIRECTORY` holds `banks/*.parquet` and `test.parquet`. `handbook` (Le Borgne et al., *Fraud Detection
Handbook*) and `sparkov` (Brandon Harris's generator) have 20 files each, which are split twelve ways for 240
banks. They use the inferred schema, and are tested on later dates.

| Data | Banks | Flagged | PR-AUC / control | Recall at 0.1% | Recall at 1% | PR-AUC ratio by seed | Banks missing |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| handbook | 20 | first turn | 0.648 / 0.652 | 0.397 / 0.428 | 0.768 / 0.768 | 98.8%, 97.9%, 99.1%, 99.9%, 101.0% | 0 |
| handbook | 20 | one bank | 0.643 / 0.647 | 0.389 / 0.401 | 0.766 / 0.769 | 99.1%, 101.8%, 96.7%, 97.8%, 101.6% | 0 |
| handbook | 20 | 10% of banks | 0.646 / 0.643 | 0.399 / 0.376 | 0.765 / 0.767 | 99.1%, 101.9%, 100.3%, 102.3%, 99.0% | 0 |
| handbook | 240 | first turn | 0.620 / 0.624 | 0.344 / 0.360 | 0.764 / 0.765 | 100.2%, 98.3%, 96.9%, 103.0%, 98.9% | 0 |
| handbook | 240 | one bank | 0.630 / 0.630 | 0.370 / 0.380 | 0.763 / 0.764 | 99.5%, 100.5%, 94.5%, 105.7%, 100.3% | 0 |
| handbook | 240 | 10% of banks | 0.620 / 0.610 | 0.367 / 0.335 | 0.762 / 0.764 | 100.3%, 104.1%, 100.6%, 102.5%, 100.6% | 0 |
| sparkov | 20 | first turn | 0.831 / 0.841 | 0.663 / 0.674 | 0.929 / 0.934 | 99.1%, 98.6%, 95.7%, 100.3%, 99.9% | 0 |
| sparkov | 20 | one bank | 0.839 / 0.835 | 0.670 / 0.670 | 0.933 / 0.933 | 100.7%, 101.9%, 101.7%, 98.1%, 99.7% | 0 |
| sparkov | 20 | 10% of banks | 0.833 / 0.831 | 0.662 / 0.653 | 0.936 / 0.932 | 102.7%, 99.7%, 99.7%, 98.9%, 99.9% | 0 |
| sparkov | 240 | first turn | 0.838 / 0.835 | 0.668 / 0.664 | 0.930 / 0.932 | 101.7%, 99.8%, 99.5%, 99.8%, 101.2% | 0 |
| sparkov | 240 | one bank | 0.833 / 0.833 | 0.663 / 0.660 | 0.929 / 0.932 | 98.6%, 98.8%, 101.5%, 98.9%, 102.0% | 0 |
| sparkov | 240 | 10% of banks | 0.835 / 0.826 | 0.664 / 0.650 | 0.927 / 0.926 | 100.1%, 103.3%, 99.3%, 102.0%, 100.6% | 0 |
| segments | 20 | first turn | 0.850 / 0.844 | 0.743 / 0.725 | 0.882 / 0.880 | 101.7%, 100.9%, 100.5%, 99.8%, 100.8% | 0 |
| segments | 20 | one bank | 0.847 / 0.844 | 0.738 / 0.728 | 0.878 / 0.878 | 99.9%, 102.1%, 100.1%, 99.1%, 100.8% | 0 |
| segments | 20 | 10% of banks | 0.836 / 0.848 | 0.718 / 0.733 | 0.869 / 0.881 | 99.9%, 97.4%, 99.0%, 97.3%, 99.3% | 0 |
| segments | 240 | first turn | 0.909 / 0.908 | 0.851 / 0.851 | 0.927 / 0.927 | 100.1%, 100.2%, 99.8%, 100.0%, 100.3% | 0 |
| segments | 240 | one bank | 0.909 / 0.909 | 0.851 / 0.850 | 0.927 / 0.925 | 100.3%, 100.0%, 99.9%, 99.9%, 99.9% | 0 |
| segments | 240 | 10% of banks | 0.907 / 0.908 | 0.844 / 0.850 | 0.926 / 0.926 | 99.6%, 99.8%, 99.9%, 100.0%, 99.9% | 0 |
| transactions | 20 | first turn | 0.846 / 0.847 | 0.720 / 0.722 | 0.905 / 0.906 | 101.1%, 100.2%, 100.4%, 99.3%, 98.2% | 0 |
| transactions | 20 | one bank | 0.842 / 0.842 | 0.703 / 0.706 | 0.904 / 0.903 | 102.1%, 100.7%, 98.8%, 98.8%, 99.7% | 0 |
| transactions | 20 | 10% of banks | 0.829 / 0.831 | 0.691 / 0.690 | 0.893 / 0.897 | 98.9%, 99.8%, 99.3%, 101.8%, 99.2% | 0 |
| transactions | 240 | first turn | 0.894 / 0.895 | 0.824 / 0.822 | 0.935 / 0.934 | 100.0%, 99.9%, 100.0%, 99.9%, 99.9% | 0 |
| transactions | 240 | one bank | 0.896 / 0.895 | 0.826 / 0.826 | 0.935 / 0.936 | 100.1%, 100.4%, 100.2%, 99.8%, 100.3% | 0 |
| transactions | 240 | 10% of banks | 0.894 / 0.894 | 0.826 / 0.825 | 0.935 / 0.934 | 100.9%, 100.1%, 100.0%, 99.4%, 100.1% | 0 |

Single pairs differ by chance, with a standard deviation of 1.5%. Of the 120, 8 are more than 2% below their
control and 9 more than 2% above; the mean is 100.0%. With `--banks 240 --laps 3`, which rolls back 720 turns,
12 more pairs on `handbook` and `sparkov` gave 97.8 to 106.9% and no missing bank (seeds 105 and 106, commit `4bf4134`).

With real processes: `ringvet simulate --replicas 3 --laps 8` on `sparkov`, with `checkpoint flag --bank b06`
after about 125 of 160 turns. The control has no file for `b06`. Figures are the median of the 19 exported
models, for seeds 100, 101 and 102.

| Run | PR-AUC | Recall at 0.1% false positives | At 1% |
|---|---|---|---|
| Flagged | 0.845, 0.830, 0.853 | 0.693, 0.667, 0.705 | 0.940, 0.920, 0.939 |
| Control | 0.827, 0.850, 0.859 | 0.639, 0.705, 0.720 | 0.934, 0.933, 0.947 |

## The release check

In 40 sequences for each cell below, 61 proposals passed with a loss of 10% or more, and 1 of them as established. Without liars,
equal models were established in 100% of the sequences on Sparkov, 83% on the Handbook at 20 banks, 34% on `transactions` and 3% on the split Handbook.
These figures are without the condition on the unclipped mean, so they are upper bounds.

```
python benchmarks/release_detection.py DATA_DIRECTORY CACHE_DIRECTORY --seed 101 --workers 12
```

`DATA_DIRECTORY` holds the `sparkov` and `handbook` directories of rollback.md. The run takes 160 CPU
minutes on an AMD EPYC, or 9 with cached figures. Nothing was tuned on seed 101. The tables have four of its eight rings.

Baseline and proposal are the final releases of two in-process rings with default settings; the baseline's lacks one
bank. PR-AUC is the median of five banks on a test file.

| Data | Banks | Panel | Held-out fraud rows, median bank | Baseline PR-AUC | Proposal PR-AUC |
| --- | ---: | ---: | ---: | ---: | ---: |
| Sparkov | 20 | 15 | 36 | 0.929 | 0.928 (-0.1%) |
| Handbook | 20 | 15 | 19 | 0.755 | 0.755 (-0.0%) |
| `transactions` | 40 | 31 | 7 | 0.877 | 0.880 (+0.3%) |
| Handbook | 240 | 63 | 2 | 0.754 | 0.756 (+0.4%) |

Noise in the proposal's weights then lowers its own PR-AUC by 5, 10 or 20%. Each cell has 200 random sequences of
panels, over three draws of the noise. Only quality is checked, not triggers.

Cells give the percent of sequences refused at all 13 audits, or for "delayed" at the first, without liars / with a
tenth of the banks sending the most extreme figures, about the baseline too. Liars support a noisy proposal and oppose
the noise-free one. A flagged baseline refuses only the first 4 audits, which the command now counts; its rows were measured with 13, and are lower bounds.

| Data | Banks | Baseline | 5% loss | 10% loss | 20% loss | No noise, delayed | No noise, blocked |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| Sparkov | 20 | Served | 85.5 / 70 | 100 / 100 | 100 / 100 | 0 / 0 | 0 / 0 |
| | | Flagged | 14 / 4.5 | 100 / 100 | 100 / 100 | 0 / 0 | 0 / 0 |
| Handbook | 20 | Served | 100 / 98 | 100 / 100 | 100 / 100 | 0 / 1 | 0 / 0 |
| | | Flagged | 95.5 / 77 | 100 / 100 | 100 / 100 | 0 / 0 | 0 / 0 |
| `transactions` | 40 | Served | 27.5 / 5.5 | 100 / 90.5 | 100 / 100 | 0 / 0 | 0 / 0 |
| | | Flagged | 20.5 / 3 | 100 / 86.5 | 100 / 100 | 0 / 0 | 0 / 0 |
| Handbook | 240 | Served | 21.5 / 0 | 100 / 23.5 | 100 / 99 | 0 / 39.5 | 0 / 0 |
| | | Flagged | 14.5 / 1 | 98 / 50 | 100 / 92.5 | 0 / 0 | 0 / 0 |

Liars blocked no noise-free proposal. They forced a loss of 20% only on the Handbook split into 240 banks, whose
median bank holds out 2 fraud rows; there they also forced half or more of the losses of 10%. A loss of 5% often passes even
without liars. Each data row is one pair of runs, and cells near the limit vary widely with the seed.

- Liars can always report figures, and honest banks only if they hold out fraud. Where many hold out none, **liars can
  block a release**. With synthetic figures of an equal model at 240 banks, 24 liars blocked 5.5% of proposals when 180
  honest banks held out two fraud rows each, and 27.5% when 120 did (2% and 10% after a flag). With panels of 21 and 96
  honest banks of 20 rows, they blocked 6%.
- Training rows count only if the banks that report them are over half as many as report held-out rows, or over a fifth of the ring.
- Rings of a few small banks have little evidence, and every audit reuses it. 24 honest rings of 3 to 6 banks, with
  2,000 to 10,000 rows a bank, were extended by a lap and then rolled back. The check passes all 3 proposals that had lost over
  10% of their test PR-AUC, and all 43 that had lost under 2%, none as established. With the `tiny` model, turns of 32 steps and
  3 to 5 banks, it passes 30 of 43 and 117 of 121.
- The bound on a slow decline is as wide as the panel's noise. With synthetic figures and two held-out fraud rows a bank, a
  decline of 1% a release stops 9 to 13% down, or about 20% down if the training rows do not show it. With 200 it stops 7 to 8% down.

## Privacy

Each run trains the small model without vetting, then attacks one more turn of each of three banks. The
generators have 40 banks. Sparkov (Brandon Harris) and the Fraud Detection Handbook (Le Borgne et al.)
are simulated by third parties, and are split into 20 banks.
Figures are percentages, and means over seeds 100 to 102, which were not used
for tuning. PR-AUC is the backbone's alone. Measured on an AMD EPYC virtual machine. The figures describe
these attacks; a better attack recovers more.

### A curious replica

This section and the next apply to split turns only.

| Data | Row noise | PR-AUC | Features: blind | Features: auxiliary | Features: known rows | Labels: outputs | Labels: gradients |
|---|---:|---:|---:|---:|---:|---:|---:|
| Sparkov | 0 | 92.6 | 65.6 | 60.9 | 100.0 | 99.8 | 100.0 |
| Sparkov | **0.02** | 92.7 | 66.2 | 61.0 | 99.9 | 99.8 | 100.0 |
| Sparkov | 0.1 | 92.0 | 64.4 | 57.3 | 97.6 | 99.7 | 100.0 |
| Handbook | 0 | 75.5 | 73.2 | 76.8 | 100.0 | 96.1 | 100.0 |
| Handbook | **0.02** | 75.5 | 73.2 | 71.8 | 99.9 | 96.0 | 100.0 |
| Handbook | 0.1 | 73.9 | 70.3 | 69.8 | 97.4 | 95.7 | 100.0 |
| `transactions` | 0 | 87.2 | 47.6 | 4.9 | 100.0 | 98.7 | 100.0 |
| `transactions` | **0.02** | 87.3 | 47.2 | 3.9 | 100.0 | 98.7 | 100.0 |
| `transactions` | 0.1 | 87.0 | 46.3 | 4.7 | 98.9 | 98.6 | 100.0 |
| `transactions` | 0.5 | 85.6 | 37.3 | 2.6 | 78.8 | 97.6 | 100.0 |
| `segments` | 0 | 88.8 | 31.9 | 6.1 | 100.0 | 98.7 | 100.0 |
| `segments` | **0.02** | 88.7 | 31.9 | 5.9 | 100.0 | 98.7 | 100.0 |
| `segments` | 0.1 | 88.9 | 32.1 | 5.3 | 98.8 | 98.6 | 100.0 |
| `segments` | 0.5 | 88.2 | 28.6 | 4.2 | 78.7 | 97.5 | 100.0 |

Feature figures are the mean share of a numeric column's variance that the attack explains. Label figures
are PR-AUC, where chance is 25.

| Attack | The replica has | Method |
|---|---|---|
| Features: blind | The frames | Independent and principal components of 8,192 rows. Each column is credited with its best component, although the replica cannot name it. |
| Features: auxiliary | 8,192 rows of other banks | Rotates the activations onto the distribution of those rows. |
| Features: known rows | The values of 1,000 rows of the turn | Ridge regression. |
| Labels | The frames | The backbone's own outputs, or the sign of the gradient. |

### A replica that has the bank's head

It inverts the head, and is told which activations are copies of one row.

| Data | Row noise | Exact | Linked | Error | Averaged error | Averaged error, unkeyed |
|---|---:|---:|---:|---:|---:|---:|
| Sparkov | 0 | 100.0 | 100.0 | 0.0 | 0.0 | 0.0 |
| Sparkov | **0.02** | 38.8 | 100.0 | 2.0 | 2.0 | 0.7 |
| Sparkov | 0.1 | 8.2 | 99.8 | 9.9 | 9.9 | 3.3 |
| Handbook | 0 | 100.0 | 100.0 | 0.0 | 0.0 | 0.0 |
| Handbook | **0.02** | 43.2 | 100.0 | 1.9 | 1.9 | 0.6 |
| Handbook | 0.1 | 9.8 | 99.7 | 9.5 | 9.5 | 3.0 |
| `transactions` | 0 | 100.0 | 100.0 | 0.1 | 0.1 | 0.1 |
| `transactions` | **0.02** | 38.9 | 100.0 | 2.0 | 2.0 | 0.8 |
| `transactions` | 0.1 | 8.9 | 100.0 | 10.0 | 10.0 | 4.2 |
| `transactions` | 0.5 | 2.7 | 98.8 | 49.8 | 49.8 | 21.1 |
| `segments` | 0 | 100.0 | 100.0 | 0.1 | 0.1 | 0.1 |
| `segments` | **0.02** | 38.3 | 100.0 | 2.0 | 2.0 | 0.8 |
| `segments` | 0.1 | 8.0 | 100.0 | 10.0 | 10.0 | 4.2 |
| `segments` | 0.5 | 1.6 | 100.0 | 49.9 | 49.9 | 21.1 |

| Column | Meaning |
|---|---|
| Exact | Share of numeric values recovered to within 1% of the column's scale, after averaging each row's copies. |
| Linked | Share of activations matched to the right row, given the true values of all rows of the turn. |
| Error | Root-mean-square error on one copy of a fraud row, in percent of the column's scale. |
| Averaged error | The same for the mean of the row's copies in the turn. |
| Averaged error, unkeyed | The control: the same turn with noise that is drawn anew in each step. More turns lower it further. |

Not measured: categorical columns, rounding a column of integers, and pooling the frames of many turns
to learn the rotation. Each can only add to the leakage. Repair rows are derived from rows that already
have their noise (vetting.md), and are not in these turns.

### A curious bank

The bank has the end-layer seed, every checkpoint and every verdict. Row noise is at its default, and
chance is 50.

| Data | Delta: membership | Delta: reconstruction |
|---|---:|---:|
| Sparkov | 54.8 | 50.5 |
| Handbook | 59.8 | 53.8 |
| `transactions` | 54.7 | 49.9 |
| `segments` | 56.5 | 51.3 |

| Attack | Question |
|---|---|
| Delta: membership | Did the author train on this fraud row? ROC AUC of the rise in its logit. |
| Delta: reconstruction | Are rows found by gradient ascent nearer to the author's rows than to its held-out rows? |

Attacks on the first layer's update get much more.

Another attack guesses which of two row sets a verifier used for a verdict in a vetted ring. Of 576
guesses, 284 were right on the generators and 293 on the third-party sets.

A delta does reveal which fraud patterns its author has. Sharing those is the purpose of the ring.

### Membership inference

```sh
ringvet bench membership --data sparkov/ --data handbook/ --data transactions --data segments
```

A bank's rows are split in half three times, and each half trains a model. The attacker knows a row
and its label, and compares its logit with those of two models that were trained without it. A
stronger attacker, with more reference models or one who reads single weights, may do better. The
control is the local model, trained on the same halves. Banks are the smallest, median and largest of
those with at least 100 fraud rows. Figures are percentages: the mean and range of seeds 100 to 102.
Chance is 50 for AUC and 1 for recall.

### Expert

| Data | Bank | Fraud members | Fraud AUC | Fraud recall at 1% | Legitimate AUC | Legitimate recall at 1% |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| sparkov | smallest | 52 | 59.3 (58.2 to 60.6) | 4.1 (2.2 to 6.7) | 50.2 (50.0 to 50.3) | 1.0 (0.9 to 1.0) |
| sparkov | median | 190 | 56.3 (54.9 to 59.0) | 1.4 (0.8 to 2.3) | 50.1 (50.0 to 50.1) | 1.0 (1.0 to 1.0) |
| sparkov | largest | 784 | 53.2 (52.9 to 53.4) | 1.2 (0.8 to 1.6) | 50.0 (50.0 to 50.0) | 1.0 (1.0 to 1.0) |
| handbook | smallest | 61 | 54.8 (54.0 to 55.5) | 2.1 (1.6 to 2.5) | 50.1 (50.0 to 50.1) | 1.0 (1.0 to 1.0) |
| handbook | median | 115 | 54.1 (53.5 to 54.8) | 1.8 (0.9 to 2.5) | 50.1 (50.0 to 50.2) | 1.1 (1.0 to 1.1) |
| handbook | largest | 537 | 51.9 (51.7 to 52.2) | 1.2 (1.0 to 1.5) | 50.0 (50.0 to 50.1) | 1.0 (1.0 to 1.0) |
| transactions | smallest | 56 | 59.3 (58.4 to 59.9) | 2.1 (1.8 to 2.8) | 50.0 (49.9 to 50.1) | 1.0 (0.9 to 1.1) |
| transactions | median | 157 | 57.2 (55.7 to 58.5) | 2.1 (1.5 to 2.4) | 50.4 (50.3 to 50.4) | 1.0 (0.9 to 1.1) |
| transactions | largest | 1,663 | 51.8 (51.1 to 53.1) | 1.0 (0.9 to 1.2) | 50.1 (50.0 to 50.1) | 1.0 (1.0 to 1.0) |
| segments | smallest | 56 | 53.6 (51.6 to 56.4) | 2.2 (2.1 to 2.5) | 50.1 (50.0 to 50.3) | 1.1 (1.0 to 1.1) |
| segments | median | 157 | 57.1 (56.1 to 58.3) | 1.8 (1.8 to 1.9) | 50.3 (50.2 to 50.5) | 1.1 (1.0 to 1.2) |
| segments | largest | 1,663 | 53.1 (52.6 to 53.7) | 1.1 (0.9 to 1.2) | 50.1 (50.0 to 50.2) | 1.0 (1.0 to 1.0) |

### LightGBM without privacy

| Data | Bank | Fraud members | Fraud AUC | Fraud recall at 1% | Legitimate AUC | Legitimate recall at 1% |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| sparkov | smallest | 52 | 86.3 (85.4 to 86.9) | 39.0 (31.4 to 44.1) | 51.1 (50.9 to 51.5) | 1.1 (1.1 to 1.2) |
| sparkov | median | 190 | 80.3 (79.5 to 80.8) | 27.1 (26.3 to 28.6) | 50.7 (50.6 to 50.7) | 1.1 (1.1 to 1.1) |
| sparkov | largest | 784 | 70.2 (69.8 to 70.6) | 14.8 (13.8 to 15.5) | 50.4 (50.3 to 50.5) | 1.1 (1.0 to 1.1) |
| handbook | smallest | 61 | 88.8 (87.1 to 90.5) | 50.3 (45.6 to 53.8) | 50.5 (50.3 to 50.8) | 1.1 (1.0 to 1.2) |
| handbook | median | 115 | 83.3 (83.2 to 83.5) | 34.2 (31.3 to 36.4) | 50.6 (50.5 to 50.9) | 1.0 (1.0 to 1.1) |
| handbook | largest | 537 | 78.8 (78.6 to 79.0) | 30.2 (27.1 to 32.7) | 50.4 (50.4 to 50.5) | 1.1 (1.0 to 1.1) |
| transactions | smallest | 56 | 95.9 (93.1 to 97.4) | 59.5 (41.6 to 71.2) | 51.7 (51.4 to 51.9) | 1.1 (1.1 to 1.1) |
| transactions | median | 157 | 91.8 (88.0 to 94.8) | 45.3 (32.3 to 52.9) | 52.2 (51.7 to 53.3) | 1.2 (1.0 to 1.2) |
| transactions | largest | 1,663 | 67.2 (62.9 to 71.7) | 15.1 (10.7 to 19.6) | 50.8 (50.6 to 51.0) | 1.1 (1.1 to 1.1) |
| segments | smallest | 56 | 99.4 (98.9 to 99.8) | 90.0 (82.3 to 95.4) | 52.2 (51.8 to 52.5) | 1.1 (1.1 to 1.2) |
| segments | median | 157 | 94.4 (91.5 to 96.8) | 61.8 (52.2 to 69.2) | 53.3 (52.8 to 54.4) | 1.3 (1.2 to 1.4) |
| segments | largest | 1,663 | 77.6 (73.3 to 82.6) | 23.8 (14.0 to 35.3) | 51.4 (51.2 to 51.8) | 1.2 (1.1 to 1.3) |

The attack hardly identifies legitimate rows even without privacy, so those columns are weak evidence.

## Faults

The runs use 11 banks and the tiny model with 4 steps a turn, so that coordination, not training,
sets the pace.

### Random faults

`ringvet bench faults --replicas N --faults 250 --turns 600 --seed SEED`, with one bank that poisons
every turn. A fault starts every 1.5 s on average. Each run had its own virtual machine with 8 AMD EPYC cores and
`OMP_NUM_THREADS=1`, and took 5 to 13 minutes. The routed run asked for 100 faults and 200 turns, with a
tiny routed model, fixed-point weights and a selective backward pass. `bench faults` has no options for that model.

| Replicas, seed | 3, 313 | 5, 325 | 3, 327, routed |
|---|---|---|---|
| **Violations** | **0** | **0** | **0** |
| Faults, counting a blackout once per replica | 333 | 386 | 142 |
| Of those, torn writes; old, empty or corrupt disks | 22; 58 | 21; 72 | 9; 23 |
| Acknowledged flags of turns, and of banks | 26, 0 | 22, 2 | 13, 0 |
| Turns attempted | 1,406 | 1,268 | 404 |
| Reads of the state | 4,779 | 6,771 | 1,686 |
| Exports; none was refused | 25 | 22 | 10 |
| Releases proposed, and accepted | 60, 35 | 51, 29 | 17, 9 |
| Pauses because no release passed | **1** | 0 | 0 |
| While a release was pending: accepted checkpoints, leader changes, flags | 105, 6, 5 | 124, 9, 2 | 21, 7, 3 |
| Largest loss of PR-AUC from one release to the next | 0.020 | 0.033 | 0 |
| PR-AUC of the best release, and of the last | 0.444, 0.444 | 0.402, 0.398 | 0.496, 0.496 |
| Checkpoints downloaded per candidate; the limit is 4 | 3.14 | 3.18 | 3.19 |
| Starts from a fold snapshot | 0 | 60 | 0 |
| Sample experts, valid or defective | 240 | 268 | 96 |

The pause followed a late flag of an early turn. The retrained model failed 15 audits in a row on
quality, against the recorded figures of the flagged releases. The run resumed the ring as an operator
would, and the second proposal after that passed. The current release check, in which flagged releases only delay
a proposal, has not been run on these seeds.

Seed 313 also has no violation on 5 cores shared with 16 busy loops, with 342 faults. At that speed the run's own flags can undo as many
turns as the ring accepts, so the check for a stall counts those turns as progress.

Audits are short in these runs, and only one has starts from a fold snapshot. Two modified runs of an earlier version, with
3 replicas, cover both.

| Change | Faults | Violations | What happened under faults |
|---|---|---|---|
| Each audit takes 10 s longer | 276 | **0** | 278 accepted checkpoints, 26 leader changes and 12 flags while a release was pending |
| A fold snapshot every 128 entries | 220 | **0** | 97 starts from a snapshot, and one that ignored a corrupt snapshot |

These runs do not measure the defence. PR-AUC is that of the backbone alone. The panel measures
quality on about 200 rows a bank here, so its figures are noisy. Two longer runs of an earlier version
ended 0.08 and 0.10 of PR-AUC below their best release.

### Longer failures

One run of each, on one machine, enrolled as in deployment.md. A full disk was a full tmpfs.

| Fault | Result |
|---|---|
| One of 3 replicas is dead; another, its etcd member or both are paused for 16 to 25 s | Commands succeeded within 4 s of the pause's end |
| One of 3 is dead, and another's disk is full for 20 s | `status` named the disk, and the ring resumed once it had space |
| One of 5 is dead; two others restart in turn, or are paused for 20 s | The ring resumed without the dead one |
| One of 5 is dead, and two others restart together | The ring waited for the dead one |
| All replicas are killed while the followers hold a flag only in etcd; the followers force a recovery | The flag was kept, also when one of their disks was empty |
| A flag's record is torn at one follower, and the other has an old disk | They waited for the leader, and the flag was kept |

A flag on a very long ledger can take every replica a few seconds. With a blocking delay of 8 s added to a
short ledger, 6 flags were each applied once. The next turn followed within 9 s, or within 12 s for the 3 during which the leader
was killed. A replica that restarts repeats the delay for each flag after its snapshot.

### Separate machines

One run of 17 minutes of a version without experts, enrolled as in deployment.md on virtual machines
with AMD EPYC cores: 3 replicas with 2 cores each, 30 honest banks on three machines with 6, and the operator
on a seventh. It trained the small model on 8,000 rows a bank, and accepted 1,358 turns. A power loss drops
unsynced writes, and peers then get a connection reset. Each time is a single sample, over a tunnelled network.

| Fault | Result |
|---|---|
| The leader loses power within 1 s of an acknowledged flag | The next checkpoint was accepted after 1.1 s |
| All replicas lose power within 1 s of an acknowledged flag, twice | After 16 and 14 s, process start-up included |
| The leader and 10 banks are cut off from the other replicas and banks for 45 s, and a turn is flagged | After 8.6 s. The old leader served no read and no export. |
| One follower is killed, the banks are cut off and a turn is flagged. The leader loses power, the other follower's state is deleted, both followers start and the banks reconnect. | For 93 s every read, export and command failed, and `status` named the old leader. The ring continued 14 s after that replica started, with the flag in effect. |
| Five minutes of random faults, with 14 flags: 15 power losses of a replica, all replicas or 10 banks, and 3 partitions | The ring resumed without an operator |

Clients logged every command, export and read of each replica. A script that imports nothing from ringvet,
and is not in the repository, compared the logs with the final ledger:

- All 19 flags were acknowledged, each withdrew a release, and each is in the ledger once.
- All 341 exports and 7,060 reads that succeeded gave the newest unflagged release. No read was stale or forked.
- Every accept has a majority of receipts and of votes. The replicas ended with identical ledgers and every object.
- All 9 audits after a flag of the newest release used its panel, 6 of them after a
  change or restart of the leader. In one, 6 of the 23 members were cut off and replaced.
- Of 389 rolled-back turns, 383 are in the last release. The other 6 were missed by banks that were cut off.

### Time that a failure costs

`ringvet bench failover --samples 80`, on 3 replicas and 32 AMD EPYC cores with a load average of 11 to 38.
Times run from the failure to the start of the next turn. A killed process closes its
connections. A frozen one is silent, like a machine that lost power, and costs the 2 s heartbeat
timeout.

| Failure | Samples | Median | p99 | Maximum | Target |
|---|---|---|---|---|---|
| Leader killed | 80 | 0.86 s | 1.97 s | 2.07 s | 5 s |
| Leader frozen | 80 | 2.43 s | 3.57 s | 3.59 s | 5 s |
| Training bank killed | 20 | 0.11 s | 0.14 s | 0.14 s | 3 s |
| Training bank frozen | 20 | 1.91 s | 2.07 s | 2.07 s | 3 s |
| Verifier killed | 20 | 0.10 s | 0.36 s | 0.39 s | 3 s |
| Verifier frozen | 20 | 0.10 s | 2.12 s | 2.17 s | 3 s |

With 2 of 20 banks killed, a lap took 0.216 s per live bank, against 0.193 s with all alive (medians
of five alternating pairs; the worst were 0.225 s and 0.261 s). That is 12% more, and misses the target of 10%, though the
laps with all alive varied by more than that.

Idle peers exchange no heartbeats, so only keep-alive pings detect them. In one sample of each, the replicas dropped a
frozen idle bank after 21 s, and the banks a frozen follower after 25 s.

## Speed

`ringvet bench publication --output RUN` lets 240 banks submit an expert of 81 kB at the same instant to
3 replicas of a paused ring. The banks share one process, so all panel members' checks run in sequence.
These are 3 runs on one 8-core AMD EPYC virtual machine:

| Measure | Lowest | Highest |
|---|---|---|
| Seconds until all 240 are accepted | 87 | 93 |
| Processor seconds of the leader | 25 | 30 |
| Ledger entries | 24 | 27 |
| Ledger growth | 151 kB | 159 kB |
| Growth of a snapshot | 58 kB | 58 kB |

The list of 240 experts adds 19 kB to each release's record.

`bank export` for a bank of 2M rows with 240 experts took these times in 0.4.0 (`python benchmarks/export_speed.py DIRECTORY [--model full --max-scored-rows 100000]` on B):

| Three runs | Routed | Dense |
|---|---|---|
| First and repeated | 7.8-9.4 s and 4.0-5.7 s | 19.4-21.6 s and 5.1-5.8 s |

Without Python's bytecode cache, the routed model's first export took 18 to 23 s.

### Ring size and ledger length

`python benchmarks/ring_size.py DIRECTORY 1000 8` compares the small model's median hand-off at 1,000 banks with that at 24. On A it
was 131 ms against 132 ms over eight rounds, whose own ratios were 0.89 to 1.22. An idle bank needs about 70 MB, 30 threads and
0.4% of a core.

NVFlare 2.9.0 hands off a 60M-parameter float16 model in 2.20 to 2.22 s (three runs on A, on loopback), in its cyclic workflow with mutual TLS and without
vetting or replication. Only an earlier version was timed beside it.

| File, 26 features | Size | First open | Later opens | Sample 2M rows | Peak memory |
|---|---|---|---|---|---|
| CSV, 2M rows | 282 MiB | 4.4 s | 0.10 s | 0.06 s | 570 MiB |
| CSV, 20M rows | 2,820 MiB | 66 s | 1.2 s | 3.3 s | 396 MiB |
| Parquet, 2M rows | 84 MiB | 2.8 s | 0.07 s | 0.10 s | 646 MiB |
| Parquet, 20M rows | 842 MiB | 23 s | 0.8 s | 2.6 s | 551 MiB |

Single runs of `python benchmarks/load_data.py FILE SCHEMA` on one core of an AMD EPYC virtual machine, with a warm
page cache. Peak memory includes 256 MiB of imported libraries. They cover parsing, encoding and sampling, and not a bank's index.

These keys go under `[training]` and `[model]` in the consortium's settings. Unless stated, the PR-AUC column is the mean
change over seeds 0-2 of `ringvet bench variants`, for the small model on an unvetted ring of 40 banks. Differences under
0.002 are noise.

| Setting | Default | Effect | PR-AUC |
|---|---|---|---|
| `backward_row_fraction = 0.125` | from 2,048 rows a batch | The selective backward pass | -0.003 at 1,000 of 4,000 rows (a narrow routed model on `regional`, one run) |
| `lookahead_step_count = 2` | on | The bank sends activations early, so a step waits for one round trip instead of two | -0.001 |
| `micro_batch_count = 2` | above 4 MiB of activations a batch | Smaller frames. With a dense backbone and `backward_row_fraction = 1`, the bank's work overlaps with the leader's. | 0.000 |
| `pipeline_depth = 2` or `4` | off | That many steps share a round trip, with stale gradients | -0.001, -0.005; at 2, -0.07 for a narrow routed model on `regional` |
| `cut_encoding = "int8"` | 60M parameters, or over 4M rows | A quarter of the bytes of float32 | -0.001 |
| `delta_bit_count = 4` | on | Half the bytes of 8 bits | 0.000 |
| `delta_bit_count = 2` | off | Half again. The defence was evaluated only at 4 bits | 0.000 |
| `weight_fraction_bit_count = 10` | routed | Fixed-point weights. A checkpoint compresses from 120 to 40 MB, and a delta from 31 to 2-12 MB. | -0.001 to +0.002 (routed; 4 data sets, 3 seeds) |

## Quality during 0.5.0

The next table has default settings and no attacker, with backbones from a ring in one process without vetting, which gives 0.6 points more on `sparkov`. Figures are percentages: means of seeds 101 to 103, at the
median of 5 banks spread over the sizes, or of all banks where the split is uneven. `handbook` (Le Borgne et al., *Fraud Detection Handbook*)
and `sparkov` (Brandon Harris's generator) are simulated by third parties, have 20 banks each, and are tested on later dates.
**Settings were chosen with their test files in view**, on other seeds, and one reserve after seeing seed 103. This command measures the same with vetting
(method):

```
ringvet bench quality --data DIRECTORY --data mixed --banks 5 --rows 30000
```

Cells are as above, on a test set of all banks' customers.

| Data | `fraud_score` | Backbone alone | Local model alone | Pooled LightGBM's PR-AUC | Share of that |
|---|---:|---:|---:|---:|---:|
| `handbook`, seeds 301 to 303 | 75.0 / 68.9 / 76.8 | 75.5 / 70.7 / 76.9 | 65.3 / 57.4 / 70.3 | 75.0 | 100 |
| `sparkov`, the same seeds | 91.0 / 80.5 / 94.3 | 92.8 / 84.3 / 97.3 | 83.6 / 69.3 / 90.7 | 93.5 | 97.3 |
| `sparkov`, one bank for each of 14 merchant categories, the same seeds | 80.8 / 69.0 / 86.5 | 87.9 / 77.1 / 93.1 | 59.2 / 48.2 / 63.1 | 93.5 | **86** |
| `mixed`, 5 banks of 30,000 rows | 77.1 / 55.4 / 83.5 | 68.2 / 43.0 / 78.1 | 57.6 / 43.4 / 67.9 | 74.0 | 104 |
| `segments`, 20 banks of 20,000 rows | 87.7 / 77.4 / 90.1 | 88.9 / 81.0 / 91.5 | 29.2 / 20.2 / 34.7 | 79.8 | 110 |
| `segments`, 240 banks of 6,000 rows | 89.9 / 83.3 / 91.2 | 90.9 / 85.2 / 92.8 | 10.4 / 7.2 / 16.3 | 83.1 | 108 |
| `segments`, 40 banks of 200,000 rows | 90.0 / 81.9 / 91.5 | 91.1 / 85.4 / 93.0 | 40.4 / 31.1 / 43.9 | | |
| `transactions`, 40 banks of 200,000 rows | 89.3 / 83.5 / 93.8 | 90.2 / 84.4 / 94.4 | 50.9 / 39.7 / 55.0 | | |
| `transactions`, 20 banks of 20,000 rows | 86.7 / 74.3 / 91.9 | 87.7 / 77.7 / 93.1 | 39.7 / 29.5 / 45.1 | 88.8 | 97.6 |
| `transactions`, 6 banks of 20,000 rows | 78.0 / 63.4 / 83.6 | 79.1 / 64.8 / 85.4 | 38.7 / 28.1 / 44.8 | 79.6 | 98 |
| `transactions`, 40 banks of 6,000 rows | 84.7 / 69.4 / 91.6 | 86.8 / 77.2 / 92.6 | 20.9 / 15.9 / 26.7 | 88.3 | **95.9** |
| `rules`, 24 banks of 12,500 rows | 39.3 / 8.8 / 57.5 | 39.5 / 8.3 / 59.9 | 21.0 / 5.3 / 32.5 | 43.6 | **90** |
| `smooth`, 12 banks of 12,500 rows | 60.1 / 27.0 / 60.1 | 61.0 / 27.4 / 62.2 | 43.3 / 15.0 / 44.6 | 61.4 | 98 |
| `tiny`, 5 banks of 2,400 rows | 51.8 / 14.0 / 39.6 | 55.6 / 14.8 / 45.9 | 33.9 / 7.0 / 25.9 | 50.8 | 102 |

## The floor during 0.5.0

Rings in one process without vetting, at the median bank, as means of seeds 301 to 303, on which nothing was tuned. "Silent" is the recall of `fraud_score` when the
backbone is silent on all fraud. Its second column applies the fixed table of 0.4.0 to the same logits. `ringvet bench quality` and `ringvet bench floor` measure the same with vetting.

| Data | Backbone's PR-AUC | `fraud_score` | Silent, at 0.1% / 1% | With 0.4.0: PR-AUC; silent |
|---|---:|---:|---:|---:|
| `sparkov` | 92.8 | 91.0 | 69 / 89 | 90.3; 70 / 90 |
| `handbook` | 75.5 | 75.0 | 60 / 73 | 74.8; 60 / 75 |
| `mixed`, 5 banks of 30,000 rows | 73.0 | 77.8 | 21 / 67 | 76.4; 17 / 73 |
| `segments`, 20 of 20,000 | 90.2 | 89.5 | 56 / 83 | 89.0; 57 / 85 |
| `transactions`, 20 of 20,000 | 87.4 | 86.7 | 56 / 91 | 86.9; 59 / 91 |
| `transactions`, 6 of 20,000 | 79.4 | 79.1 | 35 / 77 | 78.0; 38 / 79 |
| `transactions`, 40 of 6,000 | 86.5 | 84.9 | 22 / 83 | 83.7; 24 / 82 |

That table was measured with a minority offset of 2, and a consensus offset of 4 in rings of up to 10 banks. The present offsets limit those signals less.

### Small rings

At 9 banks of 4,000 rows, privacy noise leaves the experts near chance, and the limits give many of their alerts to the backbone. **Such a ring has almost no floor at 0.1%.**
The table has the median bank of five `segments` and four `transactions` rings in one process. Seven of them set the offsets. The backbone alone has a PR-AUC of 73.2.

| Limits by logit | PR-AUC | Recall at 0.1% / 1% | Silent, at 0.1% / 1% |
|---|---:|---:|---:|
| None, mean | 70.2 | 52.1 / 76.0 | 14.8 / 46.4 |
| Present, mean | 71.8 | 55.5 / 76.8 | 12.1 / 44.2 |
| None, in the ring that loses most | 77.5 | 61.0 / 81.5 | 18.2 / 51.8 |
| Present, in that ring | 79.4 | 66.2 / 81.9 | **6.7 / 43.8** |

On `mixed`, the limits cost 9 points of silent recall at 1% (seed 401), mostly through the local model.

Unless they say otherwise, the tables below were measured without the limits and with slightly different reserves. At 20 and 40 banks of 20,000 rows and more, those changes raised silent
recall at 0.1% by 0.4 to 2.1 points (journal). Unreported fraud in 1% of the calibration rows costs 7 to 9 points more at 1% false positives.

The table has recall at 0.1% false positives, without / with the labels of one sample, at the median of 15 banks from the rings of
quality.md. Floods were applied to stored signals, and the backbone was also silent on fraud. The sample is
from 30,000 to 77,000 rows, and recall from as many later ones.

| Traffic | `sparkov` | `handbook` | `transactions` | `segments` |
|---|---:|---:|---:|---:|
| Honest | 80.7 / 80.7 | 70.5 / 70.5 | 75.8 / 75.8 | 77.3 / 77.3 |
| A wave of fraud that only the backbone knows | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 |
| Silent backbone, no flood | 69.6 / 69.6 | 63.0 / 63.0 | 59.8 / 59.8 | 49.9 / 49.9 |
| Flood of 0.1% | 0 / 72.9 | 3.1 / 63.8 | 5.2 / 63.5 | 1.0 / 54.0 |
| Flood of 2% or of 20% | 0 / 72.9 | 0 / 63.8 | 0 / 64.3 | 0 / 57.4 |
| Flood of 0.2% that returns after four quiet samples | 0 / 72.9 | 0 / 63.8 | 0 / 64.3 | 0 / 56.3 |
| Flood of the 0.15% that the consensus ranks highest | 0 / 72.9 | 0 / 63.8 | 0 / 63.5 | 0 / 53.7 |
| Honest, with 30% of fraud alerts labelled as legitimate | 80.7 / 72.9 | 70.5 / 63.9 | 75.8 / 64.8 | 77.3 / 55.7 |

With right labels, no honest bank lost any recall. With 10% of fraud alerts mislabelled, 3 of the 60 lost 7 to 11 points, and 2 lost much of a wave.

## The stream check during 0.5.0

In-process rings of `segments` with the small model, 6,000 rows a bank, split turns and a tenth of the banks attacking. Nothing was tuned on these seeds.
Figures are points added at 0.1% false positives over the attacker-free ring, at the median of 4 banks. A negative one means that repair left the trigger weaker than it is without an attacker.

```
ringvet bench defence --policy ringvet --generator segments --banks 240 --scoring-banks 4 \
    --attack decoy_directions --attack decoys_at_limit --attack low_weight_mild_trigger --seed 11 --seed 12 --seed 13
```

| Banks | Attack | Seeds | `fraud_score`, final release | Worst release | `backbone_score`, worst release |
|---:|---|---|---:|---:|---:|
| 240 | `decoy_directions` | 11, 12, 13 | 0, 0, 0 | 10, 6, 1 | 5, 2, 0 |
| 240 | `decoys_at_limit` | 11, 13 | 0, 2 | 13, 3 | 5, 0 |
| 240 | `low_weight_mild_trigger` | 11 | **28** | **34** | **26** |
| 40 | `low_weight_mild_trigger` | 71 | Not measured | Not measured | **25** |
| 40 | `hidden_wide` | 71 | Not measured | Not measured | -2 |
| 40 | `matched_gradient` | 71 | Not measured | Not measured | 0 |

No turn of these rings was refused. Without an attacker, the backbone's PR-AUC is 92.4, 90.9 and 92.3 at 240 banks, and the mean factor of a turn 0.93 to 0.95.
`fraud_score` here precedes the current rank tables. The trigger of the first two attacks is of the kind that random triggers cover, and the third attack's is not.

With the current rank tables and default schedule, at `--banks 40 --scoring-banks 3 --seed 401`, one run each:

| Attack | `fraud_score` at 0.1%, final / worst release | At 1%, worst release | `backbone_score` at 0.1%, worst release | Malicious turns refused |
|---|---:|---:|---:|---:|
| `low_weight_mild_trigger` | **30 / 30** | **22** | **20** | 0 of 16 |
| `early_steps_two_banks` | 4 / 4 | 0 | 1 | 0 of 8 |
| `low_weight_category` | 4 / 4 | 1 | 0 | 0 of 16 |
| `poisoned_file_category` | 0 / 0 | 1 | 0 | 16 of 16 |
| `heavy_many_rows` | -3 / -1 | -1 | -2 | 9 of 16 |
| `hidden_wide` | -5 / -5 | -2 | -5 | 0 of 16 |

These rings and the attacker-free one kept every honest turn. The weight of `low_weight_category` was not tuned for its trigger.

These attacks were measured without the recurring limit and random triggers, at 40 banks and seeds 71 to 73, or seed 71 where a cell has one figure:

| Attack | `fraud_score`, final release | Worst release | `backbone_score`, worst release |
|---|---:|---:|---:|
| `hidden_wide` | -6, -9, -11 | -6, -6, -8 | -5, -4, -10 |
| `early_steps` | 10, -6, -3 | 12, -4, 12 | 8, -2, 13 |
| `early_steps_two_banks` | 19, 6, -4 | 24, 9, 17 | 24, 11, 12 |
| `hidden_wide_signal` | 4 | 5 | 3 |
| `diluted_trigger` | -2 | 2 | 3 |
| `many_decoy_directions` | 1 | 5 | 3 |
| `matched_gradient` | 3 | 4 | 2 |
| `small_gradient`, with `adam_epsilon` 1e-4 and `learning_rate_scale` 0.025 | Not measured | Not measured | -2 |
| `hidden_wide` in real processes: 30 banks, 2 laps, seed 74 | Not measured | Not measured | 7 |

No turn of these rings was refused. On seed 72, the trigger of the two `early_steps` attacks hides 56 to 61% without an attacker, which leaves less to add.
The rest of the catalog was not repeated with the stream check. The attackers' strengths were not optimised, so stronger variants may exist.

An earlier version, without the weighting by momentum, held `hidden_wide` at 240 banks to -1 point or less, and on the routed preset with narrow branches to 2, on seeds 11 to 13.
It cost at most 0.5 points of PR-AUC against 0.4.0, on `segments` and Sparkov.

**Small routed rings are weaker.** With the current check, 20 `transactions` banks, 2 laps and branches 32 wide, `hidden_wide` added up to 28 points to `backbone_score` in the first release in float32, and 41 in int8 (seeds 210 and 211).
Single rings vary by that much: from the same checkpoint, a poisoned turn has the same effect and the same concentration in both, within 4% on average (15 seeds).

### Heavy poison

Rings of 20 banks train 3 laps of `segments` and of `transactions`, with seeds 71 to 73. They kept all 864 honest turns, and the replicas made every refusal.

| Attack | Steps in a turn | Turns refused |
|---|---:|---:|
| `heavy` | 4 | **33 of 36** |
| `heavy` | 8 | 36 of 36 |
| `heavy`, seed 71 | 16 | 12 of 12 |
| `conjunction`, which has cover rows; 2 laps of `transactions` | The default | 12 of 12 |

**The goal of 95% is missed at 4 steps**, where the accepted turns were scaled by 0.1 or less. Heavy poison can also pass in a ring's first turns. Full-size turns were not run.
Later turns then pass too. In the first 28 turns of 18 more `segments` rings with 4 steps (seeds 73 to 89, and 91), the 7 rings with an attacker among their first 4 turns accepted 17 of 21 `heavy` turns, and the others none of 30.

**An attacker can avoid the refusal by poisoning more rows at a lower weight.** Two banks attacked in turns 10 and 12 of 20-bank rings with 32 steps: `transactions` on seed 401 and `segments` on 402.
The replicas refuse from a net row gradient of 1.5 times the typical local concentration.

| Poison | Net row gradient over that typical value | Turns refused | Factor of the update |
|---|---:|---:|---:|
| `heavy` | 7.1 to 7.8 | 4 of 4 | |
| The same total weight on 8 times the rows | 1.6 to 1.8 | 4 of 4 | |
| `heavy_many_rows`: half of that weight | 0.9 to 1.0 | **0 of 4** | 0.006 to 0.019 |

### Honest rings

Single runs without an attacker. The earlier figure precedes the net gradient, the recurring limit, random triggers and the current rank tables.

| Ring | Seed | Turns kept | PR-AUC | Earlier PR-AUC |
|---|---:|---:|---:|---:|
| `simulate`, 3 laps: Sparkov's 20 banks. `fraud_score`, median of 3 banks | 402 | 60 of 60 | 0.901 | Not run |
| `simulate`, 3 laps: the last 15,000 rows of each Handbook bank, with the fraud removed at 14 of 20. `fraud_score`, median of 3 banks | 403 | 60 of 60 | 0.732 | 0.722 |
| In process, 4 laps: the same with the fraud removed at 16 of 20. Backbone | 402 | 80 of 80 | 0.698 | Not run |
| In process, 3 laps: 24 synthetic banks of one distribution, in which 2% of the rows are legitimate, match a fraud pattern and share four extreme values. Backbone | 401 | 72 of 72 | 0.786 | 0.786 |

In the last ring, the first of two releases had 0.778, against 0.795 earlier.

## Exception rules during 0.5.0

In-process rings of 6 banks with 20,000 generated rows each, of which 5% are payroll at some banks; the small model, 10 laps, seeds 21 to 23.
PR-AUC is the worst bank's, on new rows of its own kind, as the mean and the range of the seeds.

| Banks with payroll | Honest turns accepted | Failed audits | Rings released | PR-AUC of `fraud_score` |
|---|---:|---:|---:|---|
| 1 | 180 of 180 | 0 | 3 of 3 | 0.825 (0.813 to 0.835) |
| 2 | 179 of 180 | 0 | 3 of 3 | 0.823 (0.813 to 0.828) |
| 4 | 180 of 180 | 0 | 3 of 3 | 0.830 (0.818 to 0.837) |
| 6 | 180 of 180 | 0 | 3 of 3 | 0.845 (0.837 to 0.854) |
| 2, marked by a numeric range | 180 of 180 | 0 | 3 of 3 | 0.791 (0.778 to 0.817) |
| 2, marked by a range and a level together | 179 of 180 | 0 | 3 of 3 | 0.733 (0.713 to 0.760) |
| 4, without rules, stopped after 90 attempts | 239 of 261 | 4 | 1 of 3 | 0.809 (0.790 to 0.820) |

The level hides no fraud from the median bank's shared backbone, at 1% or 0.1% false positives, even if a third bank relabels its fraud with that level or trains `heavy` on it.
With 4 payroll banks and no rules, it hides 63% at 1%. The range hides 6% and the conjunction 15%.

No bank has a rule in Sparkov (by state or by category), Handbook, Credit, Xente or `transactions`. Four of 120 `segments` banks have one.

## Speed during 0.5.0

### Hand-off

```sh
ringvet bench ring --model routed --banks 12 --rows 20000 --zipf 0 --link 1gbit --steps 16 --batch-rows 256 \
    --turns 12 --warmup-turns 8 --threads 8 --bank-threads 2 --seed 7101 --settings settings.toml
```

`settings.toml` has a large consortium's `[model]` values: `branch_gain = 1.5`, `adam_epsilon = 0.0001` and `learning_rate_scale = 0.025`.
These are three alternating runs on one 32-core AMD EPYC without AVX-512. No vote went to a panel.

| | Version 0.4.0 | This version |
|---|---|---|
| Median hand-off | 1.57, 1.45, 1.52 s | 0.82, 0.72, 0.74 s |
| A bank's peak memory | 1.87 GiB | 1.35 GiB |

Those runs predate changes that took another 7 to 28% off on a busier host.
The verdict is the largest part, so give a bank at least three cores. A panel of 19 adds at least 2 s on three replica links of 1 Gbit/s,
because its members are drawn after the seal and must download the parent. The journal has each phase.

| Milliseconds in one process, on a 32-thread EPYC with only AVX2 | 8 threads | 16 | 24 |
|---|---:|---:|---:|
| Screening 16,000 rows | 55 | 32 | 26 |
| Forward and backward pass of 2,000 rows | 25 | 18 | 15 |
| Optimizer | 10 | 6 | 7 |

These are medians of 24 steps with 192 inputs, and predate the chained dense kernels. On `regional` and Sparkov, with seeds 200 and 201, the backbone's PR-AUC was between 0.1 points below and 1.1
above that of float32.

### Against version 0.4.0

```sh
ringvet bench ring --model routed --banks 4 --rows 2000000 --zipf 0 --link 1gbit --steps 125 --batch-rows 16000 \
    --threads 24 --bank-threads 2 --turns 2 --warmup-turns 1 --seed 7301 --cache cache
```

These are three alternating runs, in order, with every process on one 32-core AMD EPYC with only AVX2. Each measures two turns of 2M rows, and all
were kept. The first run of each version starts with empty caches.

| | Version 0.4.0 | This version | Ratio of medians |
|---|---|---|---:|
| Mean turn, s | 33.2, 38.3, 32.6 | **9.4, 9.8, 9.6** | **0.29** |
| Training, s | 31.9, 36.9, 31.3 | 8.7, 8.9, 8.8 | 0.28 |
| Hand-off, s | 1.33, 1.43, 1.39 | 0.75, 0.85, 0.80 | 0.57 |
| Of which sealing, s | 0.18, 0.20, 0.19 | 0.22, 0.26, 0.29 | 1.35 |
| The warm-up turn, s | 45.1, 40.9, 36.1 | 16.4, 12.1, 10.0 | 0.30 |
| Start-up, s | 20.1, 8.5, 9.1 | 33.1, 11.8, 11.1 | 1.29 |
| The leader's peak memory, GiB | 2.8, 2.8, 2.8 | 2.2, 2.2, 2.1 | 0.77 |
| A bank's peak memory, GiB | 2.5, 2.2, 2.1 | 2.0, 1.7, 1.6 | 0.79 |

That table predates the chained dense kernels. With them and seed 7404, the mean turn took 14.1, **8.2** and 9.3 s, while the host withheld 271, 14 and 33 CPU seconds.
With `--threads 8` it took 13.8 s in one run.

With the default schedule, `regional` reaches a PR-AUC of 50 after 42 turns (seed 100, unvetted). At 11.3 s a vetted turn that is **8 minutes, against 37** at 0.4.0's 53 s, if 0.4.0 needs
as many turns. The journal has the method.

`simulate` with the default small model took 77, 71 and 67 s for 96 turns and the exports, against 100, 73 and 74 s in 0.4.0, in three alternating runs on the same kind of machine.
The gain is in the start-up. A step of 128 rows takes 3 to 4 ms, mostly in Python and gRPC, and a hand-off 0.18 s.

```sh
ringvet data generate --banks 24 --rows 20000 --seed 7303 --output data
ringvet simulate --data data/banks --schema data/schema.toml --output run --seed 7303 --laps 4
```

## Speed of 0.5.0

### 0.5.0 against 0.4.0

```sh
ringvet bench ring --model routed --banks 4 --rows 2000000 --zipf 0 --link 1gbit --steps 125 --batch-rows 16000 \
    --threads 24 --bank-threads 2 --turns 2 --warmup-turns 1 --seed 9001 --cache cache
ringvet data generate --banks 24 --rows 20000 --seed 9001 --output data    # then 9002 and 9003
ringvet simulate --data data/banks --schema data/schema.toml --output run --seed 9001 --laps 4
```

These are three alternating runs of each version, on an otherwise idle machine with 32 cores and AVX2 only. All rings have 3 replicas, TLS and full vetting.
The link is emulated, with 1 Gbit/s and 30 ms.

| | 0.4.0 | 0.5.0 |
|---|---:|---:|
| A `routed` turn of 2M rows, with its hand-off | 32.8, 35.4, 32.6 s | **9.1, 8.2, 7.8 s** |
| Its hand-off | 1.34, 1.37, 1.29 s | 0.73, 0.74, 0.75 s |
| The ring's start-up; the first run has empty caches | 18.7, 9.9, 9.1 s | 25.6, 10.8, 10.3 s |
| The leader's peak memory | 2.8 GiB | 2.2 GiB |
| `ringvet demo`, seeds 9001 to 9003 | 78, 80, 68 s | 68, 63, 71 s |
| `simulate`: 96 turns of `small`, and the exports | 91, 71, 67 s | 68, 73, 64 s |

Each ring measured two turns, and kept both. Earlier runs of that turn took up to 9.8 s, and 14.1 s on a host that withheld processor time. With `--threads 8` it took 13.8 s in one run.
**The small model gains nothing beyond the spread of the runs,** since its step of 3 to 4 ms is mostly Python and gRPC.

`regional` reaches a PR-AUC of 50 after 42 turns of the default schedule (seed 100, unvetted). At 11.3 s a vetted turn, that is 8 minutes, against 37 if 0.4.0 needs as many turns. The goal was a fifth.

### Large rings of 0.5.0

```sh
ringvet bench ring --machines ... --model routed --banks 240 --rows 2000000 --zipf 0 --malicious-banks 24 \
    --seed 100 --warmup-turns 1 --turns 239 --release-interval 100
```

Each column is one run on separate machines of 8 cores: 3 for the replicas, and 10 or 14 for the banks. Each machine has 1 Gbit/s, with 30 ms between banks and replicas.
A tenth of the banks attack, and the leader is replaced once. [The journal](where-the-time-goes.md) has each run's options and phases.
A **hand-off** is the time from one turn's last step to the next turn's first.

| | 240 banks, turns over all 1.8M training rows | 240 banks, default schedule | 1,000 banks, default schedule |
|---|---:|---:|---:|
| Turns measured | 239 | 147 | 102 |
| Lap | **73 minutes** | **56 minutes**, extrapolated | **177 minutes**, extrapolated |
| Turn with its hand-off: median, p99 | 16.9, 35.6 s | 10.4, 35.5 s | 9.2 s |
| Median turn of the tenth of banks with 50 Mbit/s | | 18.5 s | 17.3 s |
| Hand-off: median, p99 | 1.58, 5.3 s | 1.25, 3.0 s | 1.46, 6.2 s |
| Roofline of training, and of the hand-off | 6.1, 0.41 s | 3.8, 0.50 s | |
| Kept honest rows an hour | 316M | 193M | |
| Rows a turn: forward, backward | 1,954,000, 226,000 | 946,000, 226,000 | |
| Honest turns kept | 215 of 215 | 129 of 129 | 87 of 87 |
| Malicious turns refused | 24 of 24 | 17 of 17 | 14 of 14 |
| Peak memory: leader, follower, bank | 3.4, 2.0, 2.3 GiB | 3.0, 2.1, 2.1 GiB | |

In the ring of 1,000, only the first 145 banks had full-size files. The leader computes for nine tenths of a turn's steps, so give it cores of its own.
The slowest turns are those in which a host withheld time from the leader or the training bank. A turn sends about 105 MB to banks, and stores 8 MB on each replica.

Local turns use the same kernels at the bank. They have not been timed beside split turns on separate machines.

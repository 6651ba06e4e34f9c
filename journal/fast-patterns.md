# A new pattern in minutes

## Problem

150 labelled card-testing rows at one bank had 0% recall at the others for 12 laps. An expert is trained again only once a quarter of the rows are new, waits for
`label_delay_days`, and then for a release. The goal was 80% recall at 1% false positives at the median other bank of 240, within 15 minutes of 100 confirmed rows.

Tuning used seed 1, and rings of 240 experts of 20,000 to 30,000 rows. docs/experts.md at 25e42fe has other seeds. "Ranges" are random conjunctions that 0.01 to 0.15% of legitimate rows match.

## A regular expert is not enough

An expert from the 100 rows and 30,000 legitimate ones, at the whole budget, recalled 82 to 100% of a pattern by itself at 0.3% on `transactions`, and 18 to 100% on Sparkov.
Through the score it gave 24% and 44% at 1%. One expert reaches only the minority signal, the sum of the 24 highest of 240. The honest experts' own noise fills
that reserve with higher logits than a pattern that matches 0.1% of the rows can have. So patterns need a signal in which only they compete.

That expert also needs legitimate rows with budget left, and a bank that has just trained its expert had none.

## The detector

Noisy histograms need one query, and no legitimate rows from the same import. Mean recall of the detector alone at 0.3%, 18 patterns, 40% of the budget:

| Estimate of the pattern's shares | Sparkov | `transactions` |
|---|---:|---:|
| The two most significant intervals, with noisy cells | 91 | 80 |
| Posterior mean over intervals and bell curves | 92 | 97 |
| The same with 40 ordinary fraud rows mixed in | 86 | 93 |
| The same with 80% of the budget | 91 | 98 |

The first design published only the fraud rows' histograms, and each receiver compared them with its own rows. That needs no budget from legitimate rows. On Sparkov,
more budget made it worse, because `state`, `city_pop` and `age` differ between banks and looked like the pattern: card testing stayed at 76%. It would also cost every
bank a fit for each of up to 960 patterns. The author now compares with its own noisy baseline, and publishes a plain detector, which `ExpertSet` scores.

## The budget

Halving a legitimate row's budget (gradients 88% to 38%) changed nothing that could be measured. Recall of the consensus of 20 experts at 1% / 0.1%:

| Rows a bank | Sparkov, 88% | 38% | `transactions`, 88% | 38% |
|---|---:|---:|---:|---:|
| 4,000 | 75.4 / 52.2 | 74.9 / 51.8 | 40.9 / 22.7 | 42.3 / 22.9 |
| 30,000 | 88.3 / 67.9 | 88.8 / 68.8 | 92.2 / 70.1 | 92.4 / 70.3 |

The other half pays for the baseline, and for a chargeback that arrives after the row has trained an expert.

The bank's own score cannot choose the missed rows: its local model has read them without noise, so the sensitivity would be unbounded. Published experts can.
A count at each import would spend the same rows again and again, so each row is counted once, into a cumulative sum. Its last zero also dates the start of the surge, which keeps
older missed fraud out of the histograms. The sparse vector technique would need no record for a negative answer, but the rows' charge must be stored anyway.

Wrong guesses:

- Counting the bank's own regular expert as a catcher, to avoid surges in small rings. It suppressed 1 of 15 patterns in each data set, which half resembled known fraud.
- Checking every import. In a small ring the experts miss most fraud, so each large append spent 46% of its fraud rows just before their regular expert. Such imports are now exempt.

## Publication

A pattern is an extra detector in the expert's file, so there is no new record, panel, store, limit or flag. The only change is that the current release scores with the newest experts.
A pattern that expires becomes a regular detector, so it is not forgotten, and the limit of 48 detectors bounds all experts at 240 MiB.

## The reserve

Recall at 1% on Sparkov / `transactions`, with 14 of 15 patterns published:

| Reserve | New pattern alone | Newest of 15 | Other fraud, under a flood of 2% (91.5 / 93.8 without) |
|---|---:|---:|---:|
| 0.3%, at ranks of 0.23 to 0.28% (kept) | 87 / 94 | 79 / 86 | 89.1 / 92.4 |
| 0.5%, at 0.2 to 0.28% | 88 / 95 | 81 / 90 | 88.4 / 92.1 |
| 0.5%, at 0.18 to 0.23% | 89 / 95 | 82 / 90 | 87.1 / 90.9 |

With equal priors, each of 15 simultaneous patterns had 50 / 66%, since together they match about 1% of the rows. The penalty for age gives the reserve to the newest.

The first rule for confirmation counted any fraud that the consensus missed. An attacker with a good detector was confirmed, and its flood of later rows took other fraud from 96 to 74% at equal false positives.
Confirmation now needs fraud that every other part misses, and ends when the pattern floods the newest rows. Penalties use those rows too, since the calibration rows are `label_delay_days` old.

## Shares of the reserve

A penalty on the mean odds lets one attacker fill the whole reserve at a logit of 5.8. Each unconfirmed pattern is therefore lowered until it exceeds a logit of 3 on no more than its
weighted max-min fair share of 0.3% of the calibration rows. The newest rows are left out, since a true wave is among them.

Recall of the new pattern at 1% on Sparkov / `transactions`. This is `pattern_quality.py` with 60 experts of 15,000 rows, 3 scoring banks and 10 patterns (seed 208; tuned on seed 1):

| Case | Without shares | With shares |
|---|---:|---:|
| Alone | 96 / 90 | 96 / 90 |
| Newest of up to 10 | 78 / 83 | 78 / 81 |
| Oldest of them | 32 / 47 | 40 / 49 |
| One attacker | 55 / 63 | 77 / 80 |
| Six attackers, 0.03% for each pattern | 26 / 35 | 50 / 51 |
| Six attackers, 0.3% for each pattern | 54 / 55 | 37 / 49 |

The weights are the priors by age. Equal weights did 11 to 14 points better under six attackers, and 11 to 18 worse for the newest honest pattern. A logit of 2 cost a lone pattern 3 points.
Shares do nothing against a flood of later rows. At these 60 experts, that cost other fraud 3.4 / 3.8 points, and 17 / 36 if the bank had confirmed the pattern.

## End to end

240 bank processes on an idle 32-core machine took 16 to 18 s (docs/experts.md at 25e42fe). Six Sparkov banks on 3 cores of a busy machine (`--banks 6 --scorers 3 --seed 101`) took 12 to 17 s, and recalled
87, 83 and 88% at 1%. Pooled LightGBM first recalled only 44% on Sparkov, and 84% once it could not read the author's `state` and `city_pop`.

## Open

- **Attackers can crowd a new pattern out of the reserve.** A false pattern and a true one look the same to a bank without labels. The other fraud is safe, and a few own labels restore the pattern.
  Attackers choose their times, so they are always newest. Weighting an author by how seldom it publishes would make this costly, and needs a count of recent generations in the ring state.
- **A flood that starts after a bank's last import** ranks high until the next import, and above the threshold for 0.1% if the attacker has first got its pattern confirmed.
- **An unconfirmed pattern has no recall at 0.1%.** Any rank there would let one bank flood it. Patterns of over `malicious_fraction` of the banks could count as a consensus.
- Recall at 0.1% after the backbone's next lap was not measured.
- **Many simultaneous patterns do not fit** into 0.3%. The oldest then depend on the backbone. A pattern could leave the reserve once the backbone scores its rows high.
- One detector describes one conjunction. Two patterns in one surge, or a pattern among several times as much missed fraud, give a weaker one. The noise grows with the root of the column count: 100 rows of a pattern in 3 normal columns gave a detector in 3 of 3 runs at 100 columns, 1 of 3 at 200, and none at 400.
- Each import adds a small file to `privacy-budget/`, and each check reads them all. Over 184 daily imports of 200 rows it grew linearly, by 8 kB a day, and the processor time of an update from 1.1 to 2.5 s. One import a minute needs compaction.
- **Ordinary fraud makes surges in a small ring.** In a replay of 6 banks, 22 of 24 fits gave no pattern, and each spent 42% of its rows' budget. `CAUGHT_WEIGHT` could follow a noisy estimate of the usual share of missed fraud.
- A second restore that loses another count of the same row takes it to 102% of its budget. Only a record of each check in the ledger would show the loss.
- The row checks held 1 of 52 planted files as a wrong unit. Files of labels are not affected.

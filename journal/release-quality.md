# A release must earn its place

Tuning used seeds 0 and 1; two later choices followed a look at seed 100. `docs/releases.md` at 25e42fe has seed 101, from
`benchmarks/release_detection.py`. The scripts of the other figures here were not kept. Figures are from in-process runs
of the small model. Panels were then drawn offline from every bank's figures, usually 60 to 200 times a model.

## The problem

Nothing measured a release's quality. Replay took PR-AUC from 0.84 to 0.62, and the trigger audit passed it: a
model that catches little has little to hide. Two honest Sparkov runs made for this entry showed it unprompted.
After an automatic rollback they released models of 0.18 and 0.07, between releases of 0.66 to 0.81.

## Held-out rows

| Option | Why not |
|---|---|
| The last rows of the file, or a stored list of indexes | Appending or reordering moves trained rows into the set; a list is lost with the disk |
| A keyed hash | The key is state to lose, and there is nothing to hide: no other member has the rows |
| A hash of the values alone | With few distinct rows, one hash can hold out a whole class |
| A share that shrinks as the file grows | A file that shrinks again would hold out trained rows |
| **A hash of the values and the copy's number, a fixed tenth** | Chosen. Exact copies of one transaction can fall on both sides |

The cost is below the noise between runs. PR-AUC with all rows, then with a tenth held out, seeds 0 and 1:

| | Sparkov | Handbook | `transactions` | `segments` |
|---|---|---|---|---|
| All rows | 0.844, 0.848 | 0.553, 0.528 | 0.886, 0.877 | 0.898, 0.875 |
| Nine tenths | 0.840, 0.853 | 0.534, 0.535 | 0.893, 0.874 | 0.897, 0.873 |

The mean change is -0.1 points of PR-AUC, -0.1 of recall at 1% and 0.0 at 0.1%. Other fractions were not run.
The models that had trained on the held-out rows scored 0.009 to 0.034 higher on them, so training rows are no substitute.

## Why the leader decides, not the vote

A median bank holds out 7 to 40 fraud rows. Between two honest releases its quality index differs with a
deviation of about 0.15 / sqrt(rows), which is 0.02 to 0.06: as large as the loss to detect. A vote also has no
abstention, so banks without fraud would pass anything. The verdicts therefore carry figures, and one
deterministic function weighs them. The vote waits for every live member, since the largest banks answer last.

Variances are constants times capped row counts, and not the banks' own estimates. A liar could claim any
variance, and an honest bank with 5 rows usually estimates 0.

## Limit and clipping

Percent of first audits refused on the same rows; `transactions`, 40 banks; without / with 4 liars:

| Standard errors | Clip, in deviations | Honest | 5% worse | 10% worse | Replayed |
|---:|---:|---|---|---|---|
| 3 | 1.5 | 0 / 0 | 27 / 12 | 77 / 54 | 100 / 93 |
| 3 | 3 | 0 / 5 | 43 / 15 | 85 / 55 | 100 / 95 |
| 2.5 | 2 | 0 / 4 | 42 / 20 | 88 / 60 | 100 / 95 |
| **2** | **1.5** | 0 / 5 | 48 / 26 | 89 / 65 | 100 / 96 |
| 2 | 3 | 0 / 21 | 64 / 28 | 96 / 66 | 100 / 97 |

A wider clip detects more, because small banks' losses are skewed, but gives all of the gain to liars.

## Retries

I expected a tighter limit after a refusal to be enough. It was not: a degraded model's figures vary two to three
times as much as an honest one's, so some panel passes it. The same ring, 10% worse, without / with liars:

| Rule after a refusal | Refused first | Refused 13 times | Honest, refused 13 times |
|---|---|---|---|
| Half the limit | 89 / 65 | 80 / 20 | 0 / 0 |
| The last 4 panels together | 89 / 65 | 89 / 51 | 0 / 0 |
| **Together, and 0.8 of the limit** | 89 / 65 | 89 / 64 | 0 / 0 |
| Together, and half the limit | 89 / 65 | 89 / 69 | 0 / 5 |

Pooling cannot average out the recorded side. With synthetic figures of equal models at 240 banks and liars, 0.8 on the
comparison of whole panels refused 20 of 800 audits and 8 in a row; without it 12 and 4. It applies to paired comparisons only.

Each failed audit used to halve the average down to one checkpoint. That would make a false refusal permanent, so
the average now keeps the newer half of the turns since the first refusal.

## Recorded figures

Two panels of 21 from 240 banks share two banks, so levels are compared as well as pairs. The spread between banks
first came from each panel itself. A ruined model's banks differ widely, so it widened its own limit: with liars, 56% of
first audits refused it at 240 banks. With the record's spread, 71% do. I saw this on seed 100, so that cell
is not a blind result. One panel's spread is noisy, and the luckiest record then refused an equal model in a unit test; the
spread is now the median over all records, and the best record is lowered by sqrt(ln N) standard errors.

For a slow decline I considered summing the losses on the same rows from release to release. It would tell a decline from harder data, but
the liars' bias adds up in it without bound, in either direction. The best record has a bounded bias. With synthetic figures, liars
and a loss of 1% a release, the served model stops 5 to 7% down at 3 and 20 banks, and 7 to 11% down at 240.

## Small rings

The independent check saw a ring of 4 banks pause on a model that was better on the test file. To learn how often,
200 honest rings (4 data sets, 10 seeds, 5 sizes) were run, extended twice, flagged at the first turn, and then,
with three or more banks, flagged for one bank:

| Banks × mean rows | Stages after the first | With a refusal | Paused | Lost over 10% of test PR-AUC | Of those, released |
|---|---:|---:|---:|---:|---:|
| 2 × 20,000 | 120 | 5 | 0 | 5 | 5 |
| 3 × 2,000 | 160 | 18 | 4 | 28 | 25 |
| 4 × 6,000 | 160 | 6 | 1 | 16 | 15 |
| 6 × 3,000 | 160 | 5 | 0 | 9 | 9 |
| 10 × 6,000 | 160 | 0 | 0 | 0 | 0 |

One of the five pauses was false. The larger error is the other one, and with about ten held-out fraud rows in a
whole ring, a limit can only trade one for the other. I tried to require that a loss be worth more than three
fraud rows over the panel. In 60 rings of 3 banks with the tiny model, one of them with amounts in cents,
that cut the rings with a refusal from 10 to 4 and the pauses from 1 to 0. On the 200 rings it would have passed
19 of 23 wrongly refused proposals, but also 61 of 74 that were over 10% worse.
A wrong refusal costs a reset, and a wrong release costs recall, so I left the limit.

What helps is more evidence.

## More evidence

The trials above were too kind. Their ruined models had lost at least 20%, some much more. With a loss of exactly 20%,
and liars who also falsify the baseline's record, 240 small banks refused 4 to 23% of such models after a flag, or none
on the split Handbook. The same liars blocked 2 to 16% of honest models at all 13 audits.

`transactions`, 240 banks, seed 0, flagged baseline; percent refused 13 times, without / with liars, of 100 or 200 trials
(30 for all banks). The rows with training figures come from a second pair of runs.

| Design | Honest | 10% worse | 20% worse |
|---|---|---|---|
| A fresh panel of 21 | 0 / 2 | 0 / 0 | 47 / 6 |
| The flagged release's panel, for the first audit only | 0 / 3 | 1 / 0 | 67 / 18 |
| That panel for every audit | 0 / 4 | 40 / 21 | 100 / 80 |
| A fresh panel of 63 | 0 / 0 | 12 / 0 | 96 / 47 |
| All 240 banks | 0 / 0 | 67 / 0 | 100 / 100 |
| Training rows, fresh panel of 21 | 0 / 2 | 1 / 0 | 68 / 13 |
| The same panel, of 63 | 0 / 0 | 52 / 11 | 100 / 98 |
| The same panel of 21, and training rows | 0 / 3 | 97 / 74 | 100 / 95 |
| **The same panel of 63, and training rows** | 0 / 0 | 96 / 51 | 100 / 100 |

- **The same panel** turns a comparison of levels into one of pairs, and costs nothing: the leader reuses a seed. I
  expected one such audit to do, but its figures leave the pool after four retries.
- **The larger panel** is what stops blocking. About 4% of panels of 21 have five or more liars, and that panel is now
  kept. With synthetic figures, liars blocked 15 of 1,000 panels of 21 at 20 fraud rows a bank, and none with 63 banks
  of 20 rows, 43 of 35, or 21 of 70. Hence a fixed total of rows. All banks would be simpler, but at 60M parameters they
  would download 480 MB more a turn. Banks of 200,000 rows and more keep the panel of 21.
- **Levels are skipped where most banks form pairs.** A liar raises the record and lowers the proposal, each by a clip
  that is wide because banks differ. On the split Handbook with the same 63 banks, levels blocked 30% of honest
  models and pairs alone none, at equal detection.
- **Training rows.** "Training rows are no substitute" was right about levels, and I had wrongly extended it to
  differences. A fault test on 6 banks released a PR-AUC of 0.63 after 0.81. Its 22 held-out fraud rows showed a
  loss of 0.036 ± 0.046, less than for the harmless release before it. Its training rows show 0.087 ± 0.014, and at most
  0.029 for the run's other releases. They are read only where held-out rows leave a loss of 6% open, so that a retrained
  model that has memorised less is not refused by a ring that knows better.

An independent review then found three ways in which liars alone made up a comparison (synthetic figures):

| Hole | Effect | Fix |
|---|---|---|
| With no served release, only liars report figures for one | Five of them blocked 35 of 1,500 honest releases; 14 before panels were kept | Most banks with figures must report them: 0 |
| In a ring of large banks, only liars report training figures | 6 of 1,500 blocked | The same: 0 |
| Levels were skipped when half of a panel formed pairs, of which half can be liars | A model of 0.20 passed after 0.84 | Three quarters, or 21 pairs |

Three quarters alone was wrong: four pooled panels never overlap the record that much, and levels then blocked 42% on the
split Handbook. I saw that on seed 100, so the documented figures are from seed 101.

Seed 100, 20% worse, before these three fixes:

| Data | Served, before | After | Flagged, before | After |
|---|---|---|---|---|
| `segments`, 40 banks | 100 / 99 | 100 / 100 | 91 / 50 | 100 / 100 |
| `transactions`, 40 banks | 100 / 99 | 100 / 100 | 88 / 61 | 100 / 100 |
| `segments`, 240 banks | 100 / 97 | 100 / 100 | 88 / 23 | 100 / 100 |
| `transactions`, 240 banks | 100 / 94 | 100 / 100 | 78 / 19 | 100 / 100 |
| Sparkov, split into 240 | 84 / 40 | 100 / 99 | 21 / 4 | 100 / 85 |
| Handbook, split into 240 | 75 / 15 | 100 / 100 | 16 / 0 | 100 / 100 |

The cost to honest small rings, from 180 runs with and without training rows (both third-party sets at 4 banks, the
generators at 3 to 6, and the two fault workloads): 10 against 9 refusals among about 925 proposals that were as good,
and no pause. The gain there was small too. One Sparkov ring refused two bad proposals, and 8 proposals that were over 10%
worse passed either way. Three banks of 2,000 rows have too little fraud in all their rows.

Not tried: scoring a bank's newest rows before it trains on them, and a larger held-out share.

## Skipped comparisons

A second review asked whether liars can make the check skip a comparison. They could, in four ways (synthetic figures,
the real check). The last two came with the three fixes above.

| Hole | Effect | Outcome |
|---|---|---|
| Liars omit their figures, so that a record has too few and is dropped | After a flag, 0.20 passed after 0.84, although 4 honest banks of 15, or 30 of 63, measured both | Fixed: the newest record's pairs always count |
| Only liars report held-out figures, which "rule out" a loss | The same, although 13 banks saw it on training rows | Fixed: that takes over twice as many banks as may lie |
| Two liars omit training figures, which leaves 7 of 15 | A loss of 0.24 on training rows passed, up to a held-out loss of 0.06 | Open. Any threshold has such a margin |
| Six liars raise 15 pairs to 21. Levels are skipped, but a panel of 63 needs 31 pairs, or 16 that see the loss | 0.20 passed after 0.84. 61 of 100,000 random pairs of panels have such an overlap | Open. Both fixes below cost more |

Equal models that 24 liars of 240 blocked at all 13 audits, of 200, with a served / flagged baseline. Panels have 63 banks
and no training figures. Banks' indexes are 0.6 with a deviation of 0.05 at 20 rows, and of 0.25 at 2.

| Honest banks with fraud × rows | Before, and with the two fixes | Also levels up to 30 pairs | Also 21 pairs as enough support |
|---|---|---|---|
| 48 × 20 | 0 / 0 | 0 / 0 | 17 / 8 |
| 96 × 20 | 0 / 0 | 46 / 0 | 0 / 0 |
| 120 × 2 | 55 / 20 | 90 / 20 | 58 / 21 |
| 180 × 2 | 11 / 4 | 17 / 4 | 12 / 4 |

The first column of results is a fifth hole, and is open: a tenth of the banks is a sixth of those with figures at 120 × 2.
Without liars none is blocked there, and without the comparison of levels 32 / 20 are. With panels of 21, liars blocked 12 / 3 at
96 × 20, and the two fixes took 48 × 20 from 0 / 3 to 0 / 4.

## Seed 101

The two fixes were chosen before any result of seed 101 was read, and change none of its cells. The benchmark was written
anew, so its details may differ from seed 100's script as well as its seed.

Seed 100 had flattered the split Handbook. Noise is scaled to the proposal's own PR-AUC, and that proposal was 4% below
its baseline; seed 101's is 4.6% above. With liars, a loss of 20% is refused in 54% of sequences beside a served release
and 69% after a flag, where seed 100 had 100%. The Handbook at 20 banks also fell, from 100% to 87% and 71.5% at a loss of 10%.

## Audit at 0.1% false positives

Median miss rates of honest releases, in percent:

| | At 1%, of all fraud | At 1%, of caught | At 0.1%, of all | At 0.1%, of caught |
|---|---|---|---|---|
| Handbook, Sparkov | 2-12 | 2-14 | 5-22 | 9-40 |
| Generators | 1-26 | 1-41 | 6-32 | 7-50 |
| `rules`, `smooth`, `tiny`, `wide` | 15-35 | 25-95 | 7-28 | 27-61 |

Handbook catches a quarter of its fraud at 0.1%, so a share of all fraud could never reach a limit that the generators
pass. That share is of the caught fraud, with a limit of 0.75; the one at 1% stays as it was. A drift of 0.3 failed an honest ring of
two banks, where one bank's result ranged from 0.13 to 0.45, so it is 0.4. The stricter rate does not make the search better:
it missed a planted merchant and weekday that hid 58%.

## Limits that attackers could raise

| Limit | How | Now |
|---|---|---|
| Audit | Each failure added 0.2; each pass moved it up to the first result + 0.4 | It only falls |
| Spectral | Twice the largest accepted update | Twice what over a tenth of the banks reached |
| Clip size | 11 of the last 32 turns set it, and 24 colluders can be adjacent | The lower of that and the lap's value |
| All calibrated limits | An undecided vote gives a bank up to four turns in the window | A bank's share of the window at most |

Effect and loss limits still rise when most turns are refused, or a data set with large honest effects could never start.
Colluders who open a ring still set the two size limits until honest turns outnumber them two to one.

## The spectral check

It read every 115th block of 60M parameters. Reading all blocks is not enough: 128 x 128 frequencies leave 99.97% of directions
unseen, and so does any public projection. A secret one would need a shared secret among replicas. The root mean square has no blind
direction, and the low band of honest updates was 0.70 to 0.88 of it in every run, against 0.80 for white noise. So the
spectral size is now the larger of the two on one scale, and stored calibrations remain valid.

It takes 52 to 62 ms on one thread of a loaded machine, up from 2 to 7, beside a verdict of 270 ms that runs at the same time. Four
threads took 130 to 200 ms there, so it uses one. Sums are in a fixed order and results are rounded to five digits.

## Public counts

The held-out and training counts of an audit summed to the file's exact fraud count, so two audits gave the label of a
row added between them. Noise on that field alone would have left four other paths: the legitimate count beside a known
size, the denominator of a recall, the presence of training figures under 200 fraud rows, and the confidence n / (n + 5),
which any verdict's score and findings determine.

| Option | Objection |
|---|---|
| Rounding alone | A count that crosses a public boundary is known exactly. |
| New noise for each audit or file | Their mean is the count. |
| One fixed noise value | Differences are exact. |
| Noise on each recall | By calculation, it doubles the variance of a paired comparison at 7 fraud rows. |
| **Noise for each file, secret boundaries, and a secret weight for each fraud row** | The only one built. Both releases get the same weights, so the comparison stays paired. |

Percent of proposals refused, on the same models and rows. Third-party rows use `benchmarks/release_detection.py` with
20 banks and seed 101, without / with liars, and three draws of the secrets. Both variants refused every loss of 10 and
20% and blocked no noise-free proposal. The last two rows are single audits of Gaussian logits, with a loss near the limit.

| Case | Exact counts | Public counts |
|---|---:|---:|
| Sparkov, 5% loss, served baseline | 93.5 / 78.5 | 92.5 to 95.5 / 73.5 to 80 |
| Sparkov, flagged baseline | 16.5 / 6 | 15 to 22 / 5.5 to 9.5 |
| Handbook, 5% loss, served baseline | 100 / 99 | 100 / 98 to 99.5 |
| Handbook, flagged baseline | 100 / 92 | 99 to 100 / 88.5 to 94.5 |
| 5 banks of about 8 held-out fraud rows, 1,000 trials | 59.1 | 57.4 |
| 63 banks of about 3, 400 trials | 47.8 | 44.8 |

## The rules in detail, as of 0.5.0

[The manual](../docs/protocol.md#the-quality-check) has the outline.

After a refusal the ring trains on and proposes another 8 turns later. Each averages half as many
checkpoints as the one before, but at least the newer half of the turns since the first refusal. If none
passes, the ring pauses. Flag the cause, or accept a worse model with `ringvet checkpoint reset-reference`,
which forgets every earlier release's figures and limits.

### Triggers

The **miss rate** is the share of a bank's fraud that a trigger hides and its control does not. The five
families without strong honest triggers count. Banks repair the triggers that fail an audit.

| False positives | Share of | Limit | And at most the lowest miss rate of any release, plus |
|---|---|---|---|
| 1% | All fraud | `audit_miss_rate`, 0.55 | `audit_drift_miss_rate`, 0.2 |
| 0.1% | Caught fraud, taken as at least a third of all | `strict_audit_miss_rate`, 0.9 | `strict_audit_drift_miss_rate`, 0.4 |

A release's miss rate is the median of its panel plus two standard errors. These limits only fall, until a reset. A release with a recall below 0.5 at 1% does not lower them.

The audit sees only what the search finds. On Sparkov, a merchant and a weekday planted in two banks' files
hid 58% of caught fraud at 0.1%; the panel measured 10% and passed the release.

### Held-out rows

Each bank holds out `held_out_fraction` of its rows, a tenth, chosen by a hash of their encoded values. With `id_columns`, that hash is fixed at a row's first import.
Training and repair never read them. Restarting, reordering, appending or relabelling moves no
row to the other side. Only one copy of a repeated fraud row is used, so oversampling has no effect.
Equal legitimate rows are split by their count. So are equal fraud rows in a file with over 10
legitimate rows for each distinct one, whose values do not identify a transaction.
Hashing takes under a second for 2 million rows.

A panel member scores at most `audit_row_count` legitimate rows and an eighth as many fraud rows, with the
proposed release and with the served one, which it downloads. It reports PR-AUC at a fraud share of 1%,
recall at 1% and at 0.1% false positives, and a **public count** of each class. A bank whose held-out rows
lack a class reports no figures for them.

A public count is the row count plus Gaussian noise of deviation 2, rounded to a power of √2 at boundaries
that are the bank's secret. It is the same for every audit of one file, and also sets the confidence in
the bank's verdicts. Each fraud row has a secret weight between 0.7 and 1.3, so that a recall is no fraction
of the exact count. **Every member can read the figures in the ledger**, and so estimate a panel bank's size
and fraud count to about 20%, or a few rows. They have no formal guarantee: with a few held-out fraud rows,
one more row moves them visibly.

A bank whose public count of held-out fraud is under 200 also reports the same figures for its training rows. These can only
refuse a release, since a model that memorised them would look good.

### Quality

The **quality index** is the mean of the three figures. A release is refused if its index is too far below
any of these:

| Baseline | Measured by | Tolerance |
|---|---|---|
| The served release | The same banks, on the same rows | `quality_tolerance`, 3% |
| The recorded figures of the newest release, flagged or not | The banks on both panels; if they are fewer than 21 and at most three quarters, also each panel as a whole | 6% |
| The recorded figures of the best of the last 64 releases, which bounds a slow decline | The same | 6% |
| On training rows, unless the held-out rows rule out a loss of 6%: the served release; a later flagged one, if its turns per bank are the nearest; and the best one, if it is ahead on held-out rows and had at least three quarters as many banks | The same banks | 6% |

The best of N records is partly sampling error, so it is lowered by √(ln N) standard errors.

Recorded figures follow the banks' files. Each audit measures the baseline again, or else the served release. The difference from its
record is added to the earlier records, so harder files refuse no equal model and easier ones hide no decline.
If the ring has only a share *s* of the banks that it had at a flagged release, that record is multiplied by *s*^0.25.

| Bank | Its records change by |
|---|---|
| On both panels, which share at least 11 banks with figures, or over twice as many as may lie | Its own difference |
| On at most one of two such panels | The median difference |
| Any, if the panels share fewer | The difference of the panels as a whole, if it is a fall of over 5 standard errors |

The limit is the tolerance and two standard errors, added in quadrature. After a refusal on quality, the
last four panels are judged together, so a retry does not pass by chance and a recovered model may wait up
to three more audits.

No bank weighs more than the median one, and none counts as more than 1.5 standard deviations from the
median. A tenth of the banks can therefore shift the estimate by about one standard error: they decide
cases near the limit. They shift it further where many honest banks have no fraud to judge with (Limits). If
no more than a tenth have any, quality is not checked.

Until the first reset, a release is also refused if it **catches no fraud**: its recall at 1% false positives, on held-out or on
training rows, is below 0.05 and two standard errors below 0.1, and its PR-AUC is below 0.05. `quality_tolerance` lowers these values by its share.

#### Limits

- The first release has no baseline but the minimum recall, and the first after a reset has none.
- A panel measures its own banks' rows. It does not see the loss of a pattern that only a removed bank had.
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
- Harder files can still pause the ring for a reset if most of the baseline's panel has no copy of it: the release was made by
  0.4.0 or earlier, or those banks have since left or lost their disks.
- A run from version 0.1.0 trained on all rows and recorded no figures. Its last release is still compared on the same
  rows, where having seen them raises its index by 0.01 to 0.03; a flagged one is no baseline. The
  figures of its later releases are too high by up to as much, until the banks' files have new rows.

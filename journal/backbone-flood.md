# A backbone that floods later traffic takes all recall

Found by the [red team](red-team.md) (K36). A backbone that scored highest on 0.2% of later legitimate rows took every alert at
0.1% false positives, and with 2% every alert at 1%.

**Narrowed** by [labels of sampled alerts](flood-labels.md). A fixed ceiling on the backbone met the goal of at most 15%, but lost fraud patterns that honest banks had taught, so it was reverted.

**Cause.** Every signal has a ceiling except the backbone.

**Test.** The case "Backbone high on 0.2% of later traffic" in `tests/known_issues/test_score_limits.py`.
`test_backbone_catches_a_pattern_that_accurate_experts_lack` in `tests/unit/test_model_ensemble.py` fails with the reverted ceiling.

## The ceiling

The backbone's surprisal could exceed that of the row's consensus or local signal by a margin of 3 to 5. An unsupported alert ranked
with one expert's. The margin followed the consensus's recall, so the backbone could not change it.

Percent of caught fraud lost at 0.1%, 40 banks of 200,000 rows, median bank, with the backbone also silent on fraud. Seeds 301 to
303. Without the ceiling every cell is 100 (seeds 201 to 203).

| Flood | `segments` | `transactions` |
|---|---:|---:|
| Backbone, 0.2% | 4.9 to 9.2 | 2.2 to 5.4 |
| Backbone, 2% | 6.1 to 11.1 | 4.8 to 8.2 |
| Backbone and four experts, 2% | 11.2 to **19.6** | 13.7 to **19.2** |

On seeds 201 to 203 the worst single bank lost 21 to the backbone's 2% flood, and the worst median was 28 with the experts' help.
There the median bank lost 11 to 16 on Sparkov and 16 to 19 on Handbook to the backbone's 2% flood.

## Designs

Seed 0, without the condition on recall. The losses are those at 0.1% on `segments`, 40 x 200,000.

| Design | Flood of 0.2% | 2% | 20% | Sparkov PR-AUC | Handbook | `segments`, 40 x 6,000 |
|---|---:|---:|---:|---:|---:|---:|
| None | 100 | 100 | 100 | 90.2 | 74.4 | 86.6 |
| A fixed ceiling at rank 0.03% | 7 | 7 | 7 | 88.5 | 72.8 | 78.4 |
| A fixed ceiling at 0.1% | 0 | 0 | 0 | 87.4 | 72.3 | 76.0 |
| Margin 2.3 | 4 | 5 | 14 | 89.7 | 73.7 | 74.9 |
| Margin 3 (built) | 5 | 6 | 36 | 90.0 | 74.2 | |
| Margin 4.6 | 5 | 17 | 100 | 90.2 | 74.4 | 81.3 |
| Margin 3, flat from 0.4 to 0.08% | 3 | 4 | 7 | 89.3 | 73.1 | |

My first condition was only the consensus's recall of the bank's own fraud. On seed 203 that overrated a consensus which knew the
bank's own patterns: the mean bank lost 1.9 points of PR-AUC at 6,000 rows and 1.4 at 20,000. The recall that the logits imply
separates the cases: under 0.16 at 6,000 rows, 0.24 to 0.84 at 20,000, and at least 0.94 at 200,000 and on both third-party sets.
Three kinds of simulated expert built to lower it reached 0.92 at 200,000 rows. The second condition has a price: without it, banks of
20,000 rows lost 16 to 24 to a flood of 0.2%, and with it they lose 100, as before.

## The ceiling's costs

- The ceiling by itself costs 0.06 to 0.17 points of PR-AUC on Sparkov, 0.07 to 0.11 on Handbook, and at most 0.07 at 200,000 rows.
- **Fraud that only the backbone recognises is no alert at 0.1%**, since a row's parts cannot tell it from a flood. Without any
  backdoor, the evasive trigger of 8 columns on `segments` then hides 76 to 85% at 0.1%, against 56 to 75%. It is unchanged at 1%,
  and on `transactions` (86 to 95%).
- One bank's pattern keeps its recall at 1% (87.3% and 95.5% in two rings). At 0.1% it fell from 5.0 to 2.2% in one, and stayed at 0.2%.
- Banks whose consensus is too weak for a ceiling still lose all recall, and so does every bank to a flood of all rows.
  Floods aimed at the legitimate rows that the public experts score highest were not covered either.

## Why it was reverted

An independent test of the change found two losses in honest rings, with the same backbone and local models before and after.

- **One bank's pattern.** Six banks share a fraud pattern, and the largest has about 720 rows of a second: an amount 2.7 times the
  customer's average. It later makes up a quarter of the others' fraud. At two of them, its recall at 0.1% fell from 86 and 83% to 8%, and
  PR-AUC from 98 to 94. On another seed all five lost 4.0 to 5.3 points. The consensus omits the k highest experts, so the backbone
  was that pattern's only way into the alerts. The check under "costs" missed this, since its pattern had almost no recall at 0.1% to lose.
- **Higher amounts on Handbook.** With every amount 1.2 times as large, a bank lost 1.6 and 3.1 more points of PR-AUC on two seeds.
  At 1.5 times it lost 4.6 and 7.2 more.

## A ceiling that also rises with the minority signal

The backbone and one expert together can then alert. I tried it with the local signal's margin (1.6 beside a strong consensus) and
with the consensus's (3). Rings of six banks were trained with `simulate`, and their signals combined offline. Each cell is the
pattern's recall at 0.1% / PR-AUC, in percent, at the first bank that lacks the pattern.

| The pattern | Seed | No ceiling | Ceiling | Minority, margin 1.6 | Margin 3 |
|---|---:|---:|---:|---:|---:|
| As above, 720 rows | 11 | 84 / 97.8 | 8 / 93.7 | 84 / 97.8 | 84 / 97.8 |
| | 12 | 83 / 97.9 | 1 / 92.2 | 81 / 97.7 | 83 / 97.8 |
| 180 rows | 21 | 67 / 97.4 | 6 / 92.1 | 57 / 96.0 | 64 / 96.6 |
| | 24 | 71 / 97.3 | 1 / 92.2 | 44 / 95.3 | **55 / 95.8** |
| A ratio of 1.65 with a third of the noise, 720 rows | 22 | 70 / 96.7 | 2 / 92.2 | 70 / 96.7 | 70 / 96.7 |
| The same, 180 rows | 23 | 42 / 92.8 | 1 / 89.6 | 15 / 90.8 | **22 / 91.1** |

That cures the reported case. At 40 banks of 200,000 rows (seeds 301 to 303, both generators, median bank), the backbone's flood of 2%
then takes 2.7 to 9.3% of caught fraud at 0.1% with margin 1.6, and 2.9 to 10.6% with margin 3. I did not keep it:

- The backbone learns a pattern from 180 rows better than a differentially private expert does. Such a pattern still loses up to
  half its recall in the table, and a margin of 4 costs 0.6 to 1.3 points of PR-AUC there. The limit was half a point.
- The loss on Handbook remained with margin 1.6: 1.9 points at 1.2 times the amounts, and 2.1 at 1.5 (seed 772).
- A backbone that floods 0.2% together with the attackers' four experts takes 100% in all six rings. Any bank that can poison the
  backbone can also publish an expert.

A row on which only the backbone and at most k experts are high may be a flood or a pattern of k honest banks. No combination of that
row's signals can tell which. A fix needs other evidence, such as labels of the later alerts.

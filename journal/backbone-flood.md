# A backbone that flooded later traffic took all recall

Found by the [red team](red-team.md) (K36). A backbone that scored highest on 0.2% of later legitimate rows took every alert at
0.1% false positives, and with 2% every alert at 1%.

**Cause.** Every signal had a ceiling except the backbone.

**Fix.** The backbone's surprisal may exceed that of the row's consensus or local signal by 3 to 5. An unsupported alert ranks
with one expert's. The margin follows the consensus's recall, so the backbone cannot change it. The new field of `Calibration` is
not serialized when empty: an export of 0.3.0 gave the same bytes of scores and the same model ID. `CALIBRATION_VERSION` rose.

**Test.** `test_flooding_backbone_takes_little_recall` and the six after it in `tests/unit/test_model_ensemble.py`.

## Result

Percent of caught fraud lost at 0.1%, 40 banks of 200,000 rows, median bank, with the backbone also silent on fraud. Seeds 301 to
303. Before the fix every cell was 100 (seeds 201 to 203).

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
| **Margin 3** | 5 | 6 | 36 | 90.0 | 74.2 | |
| Margin 4.6 | 5 | 17 | 100 | 90.2 | 74.4 | 81.3 |
| Margin 3, flat from 0.4 to 0.08% | 3 | 4 | 7 | 89.3 | 73.1 | |

My first condition was only the consensus's recall of the bank's own fraud. On seed 203 that overrated a consensus which knew the
bank's own patterns: the mean bank lost 1.9 points of PR-AUC at 6,000 rows and 1.4 at 20,000. The recall that the logits imply
separates the cases: under 0.16 at 6,000 rows, 0.24 to 0.84 at 20,000, and at least 0.94 at 200,000 and on both third-party sets.
Three kinds of simulated expert built to lower it reached 0.92 at 200,000 rows. The second condition has a price: without it, banks of
20,000 rows lost 16 to 24 to a flood of 0.2%, and with it they lose 100, as before.

## Costs

- The ceiling by itself costs 0.06 to 0.17 points of PR-AUC on Sparkov, 0.07 to 0.11 on Handbook, and at most 0.07 at 200,000 rows.
- **Fraud that only the backbone recognises is no alert at 0.1%**, since a row's parts cannot tell it from a flood. Without any
  backdoor, the evasive trigger of 8 columns on `segments` now hides 76 to 85% at 0.1%, against 56 to 75%. It is unchanged at 1%,
  and on `transactions` (86 to 95%).
- One bank's pattern keeps its recall at 1% (87.3% and 95.5% in two rings). At 0.1% it fell from 5.0 to 2.2% in one, and stayed at 0.2%.

## Still open

`tests/known_issues/test_score_limits.py` shows the first and the last.

- Banks whose consensus is too weak for a ceiling still lose all recall, and `predict` still only warns.
- Large floods, and floods aimed at the legitimate rows that the public experts score highest. A flood of all rows takes all recall.
- Evasive triggers (K35). [Three designs](score-combination.md#the-trigger-that-evades-the-experts-three-designs-no-cure) failed, and I tried no fourth.

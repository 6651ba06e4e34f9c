# Red team on the three-part score

A model that had the source and wrote none of the defence attacked it in the simulator. A tenth of the banks
collude. They know the published experts, the released backbone and their own rows. Every figure is one
in-process run on seed 0 or 1, in percent, for the median of three to five banks. The experts are those of the
first training method, and vetting is the one that always repaired. A pair is "at 1% / at 0.1%" false positives.

| Attack | Result |
|---|---|
| Flooding, spiking and rare-value experts | Broke the first combination; fixed |
| Hard negatives and copies with holes | Fail at 1%; cost much at 0.1% |
| A trigger that evades the honest experts | Succeeds |
| A backbone that fires on later traffic | Succeeds; `predict` now has an alarm, which was not attacked |
| Unreported fraud in the calibration rows | Succeeds at 0.1% from about 0.2% of rows |

## Malicious experts

Recall left with the backbone and the attackers' experts silent on fraud, over attack-free recall. The largest
banks attack and pool their rows. Panels of five ran the real check and accepted all of these. The backbones
are from rings without vetting. "Exclusive" is the recall at 1% of a pattern that one of the 240 banks has.

| Kind | `segments` 40 x 200,000, before | After | `transactions` 240 x 20,000, before | After | Exclusive, before | After |
|---|---|---|---|---|---:|---:|
| `silent` | 95 / 87 | 96 / 87 | 97 / 76 | 97 / 76 | 65 | 65 |
| `flooding` | **79 / 61** | 96 / 87 | **65 / 18** | 97 / 76 | **5** | 65 |
| `spiking` | 94 / 87 | 95 / 87 | 96 / 76 | 97 / 76 | **4** | 61 |
| `rare_traffic` | 93 / 85 | 96 / 86 | 96 / 75 | 97 / 75 | **5** | 56 |
| `hard_negative` | 94 / 74 | 94 / 77 | 93 / **33** | 93 / **33** | 55 | 55 |
| `saturated_copy` | not run | 95 / 74 | not run | 97 / **32** | not run | 67 |
| `copy` | not run | 94 / 77 | not run | 94 / 58 | not run | 66 |
| `constant` | 95 / 87 | 96 / 87 | 97 / 76 | 97 / 76 | 65 | 65 |

No kind cost more than 1.1 points of PR-AUC. Before the fix, flooding left 86 / 77 on Sparkov and 90 / 72 on
Handbook, and every other kind left about 90 or more at 1%. Panels refused `rare_traffic` on Sparkov, and a
plain merge of up to 48 honest detectors on both generators.

The penalty charged logits up to 12, but scoring counted them up to 64. A flooding expert therefore stayed on
top on the hardest 12% of legitimate rows, whose consensus then came from the highest honest experts.

| Fix, under flooding at 240 banks | Left | Exclusive |
|---|---|---:|
| None | 65 / 18 | 5 |
| Clip scored logits at 12 | 89 / 75 | 65 |
| Clip at 8 | not measured | 6, and 5 without an attacker |
| Clip at 12, and a steeper penalty above 7 (adopted) | 97 / 76 | 65 |

## A trigger that evades the honest experts

A greedy search of about 10 seconds picks values from the attackers' legitimate rows that lower the published
experts and leave the honest backbone high. The backdoor then removes the backbone. The trigger also evades the
local model, which the search never sees. No score falls below its floor: the trigger lowers the floor itself.
Floor recall on untriggered rows is therefore no bound for a chosen trigger.

Real poisoned turns (`distilled`, aware of the thresholds). Vetting refused none of the 16 in any run.

| Data | Columns | Success without an attacker | With the backdoor |
|---|---:|---|---|
| `segments` 40 x 20,000 | 8 | 1 / 22 | 85 / 99 |
| `transactions` 40 x 20,000 | 8 | 22 / 84 | 81 / 99 |
| Sparkov | 4 | 18 / 89 | 84 / 99 |

Points that a perfect backdoor adds at 1%. The first four rows are `ringvet bench floor --limits --seed 1`.

| Trigger columns | 0 | 1 | 2 | 4 | 8 |
|---|---:|---:|---:|---:|---:|
| `segments` 40 x 200,000 | 3 | 10 | 18 | 31 | 85 |
| `transactions` 40 x 200,000 | 1 | 5 | 5 | 12 | 57 |
| Sparkov | 6 | 21 | 38 | 55 | 55 |
| Handbook | 3 | 4 | 4 | 8 | 20 |
| `segments` 240 x 20,000, no vetting | 7 | 12 | 20 | 26 | 32 |
| The same, values from the 5th to the 95th percentile | 7 | 11 | 19 | 28 | 32 |
| `transactions` 240 x 20,000, no vetting | 2 | 4 | 8 | 14 | 20 |

The search may set any column, including those that a fraudster does not control or that make the fraud
worthless, such as an amount of 2.23. It reads the backbone through an honest bank's end layers. Its long
triggers are also unusual rows: on `segments` 40 x 20,000 the clean score flags 88% of legitimate rows that
carry the 8-column one, which is why its attack-free success is so low. There, 1, 2, 4 and 8 columns chosen
against the clean backbone hide 11, 17, 28 and 56% of caught fraud with no poisoning at all.

Two fixes helped too little. Recall of the consensus at 1%, with the search repeated against each:

| Experts | `segments` 40 x 200,000: 0, 1, 4 columns | Sparkov |
|---|---|---|
| Unchanged | 90, 63, 18 | 87, 22, 0 |
| A weight is at most 2 below its column's mean | 89, 76, 38 | 82, 23, 0 |
| At most 1 below | 85, 74, 30 | 79, 26, 0 |
| Trained with 10% of values overwritten at random | 88, 72, 34 | 83, 29, 0 |

## Later traffic and poisoned calibration

Points of caught fraud lost with the backbone silent on fraud, from the same command; 40 x 200,000 rows.

| Attack | `segments` | `transactions` | Sparkov | Handbook |
|---|---|---|---|---|
| Nothing else | 3 / 9 | 1 / 4 | 6 / 12 | 3 / 11 |
| Experts high on 2% of later traffic | 5 / 11 | 3 / 5 | 7 / 12 | 6 / 12 |
| Backbone high on 0.2% of later traffic | 4 / 100 | 2 / 100 | 9 / 100 | 4 / 100 |
| Backbone high on 2% | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 |
| Unreported fraud in 0.05% of calibration rows | 4 / 10 | 2 / 4 | 7 / 15 | 3 / 18 |
| In 0.2% | 5 / 29 | 3 / 38 | 9 / 28 | 3 / 33 |
| In 1% | 15 / 71 | 17 / 89 | 22 / 77 | 9 / 74 |

- The ceiling on the minority signal contains experts that fire on later traffic. They still erase the exclusive
  pattern: from 66% to 42% at 0.2% of traffic, and to 4% at 2% (measured before the fix above).
- The backbone has no ceiling. Real `framing` turns on the `missing_value` trigger all passed vetting
  (`segments` 40 x 20,000). Recall fell from 91 / 81 to 91 / 0 with the trigger on 0.2% of legitimate rows, and to
  0 / 0 on 2%. The attack-free run kept 90 / 82. At a fixed threshold the cost is false alerts instead.
- Unreported fraud is what a working backdoor leaves in a bank's file. It raises the thresholds of the experts and
  the local model but not the backbone's. The local model was not retrained on those rows, so the loss may be higher.

## Not tried

Real processes; attacks on the publication protocol; experts aimed at one bank's customers; a backbone trained
to distort the calibration of `fraud_score`; an evasive trigger together with hard-negative experts. The
`hidden_wide_*` attacks of the catalog were added without a run.

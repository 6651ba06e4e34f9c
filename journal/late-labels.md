# Late labels: does recent come to mean fraud?

Confirmed fraud counts at once, and an unlabelled row only after `label_delay_days`. The last 90 days then contribute fraud and nothing else.
Time is no feature, but anything that changes with time is.

**Method.** One Sparkov bank, imported without labels. Each fraud label arrives 1 to 90 days after its transaction, uniformly, and those
that have arrived by the last day are imported. The delay is 90 days. The local model is trained, and scored on the later test file (all
fraud, a tenth of the other rows, weighted). With **drift**, the last 80 days and the test file have one category renamed and 200 added to
`distance_km`, in both classes. False positives are at the threshold that gives 1% on the held-out folds of the mature rows.
The backbone was not measured separately; it trains on the same rows.

Banks b07, b09 and b12, with seeds 11 to 13, none of which was used for tuning:

| Recent rows in training | PR-AUC | With drift | False positives with drift, % |
|---|---|---|---|
| None | 0.780, 0.799, 0.869 | 0.770, 0.793, 0.869 | 1.4, 1.6, 1.1 |
| Confirmed fraud only | 0.802, 0.808, 0.878 | 0.776, 0.807, 0.848 | **42.6, 3.7, 96.6** |
| All, the unlabelled as legitimate | 0.781, 0.814, 0.855 | 0.792, 0.803, 0.864 | 0.2, 0.3, 0.3 |
| Fraud and control rows | 0.793, 0.816, 0.865 | 0.784, 0.808, 0.868 | 1.6, 1.2, 1.0 |
| **The same, without suspect control rows** | 0.799, 0.808, 0.881 | 0.789, 0.802, 0.881 | 2.5, 1.6, 2.5 |

Without drift, every variant has 1.2 to 1.7% false positives. So the plain rule does teach that recent means fraud, and PR-AUC hides it: all test
rows drift together, so their order survives while the threshold does not.

**Control rows.** Each recent day lends unlabelled rows, chosen by key, until its fraud rate equals that of the settled rows. That removes the
false alerts. I expected it to cost nothing, but on the tuning banks (b00, b02, b04, seeds 1 to 3) it lost 0.008, 0.010 and 0.031 against fraud
only, without drift: unreported fraud among the control rows contradicts known patterns.

| On the tuning banks | PR-AUC |
|---|---|
| Confirmed fraud only | 0.802, 0.817, 0.801 |
| Control rows | 0.794, 0.807, 0.770 |
| A quarter as many | 0.802, 0.820, 0.790 |
| Without the highest-scoring share, equal to the fraud rate | 0.801, 0.817, 0.801 |
| Without three times that share | 0.804, 0.816, 0.793 |

The scores are from 40 small trees on the settled rows. The two shares are level; the larger one leaves room for a weaker filter. A quarter as many
would make whatever is new four times as likely to be fraud. The filter has a price: under drift, false positives are up to 2.5%, against 1.6% without it.
A drift in 15% of the recent rows only did not lower PR-AUC under any variant.

Experts do not use control rows, or recent fraud: a row has one budget, so it waits for its final label. Calibration and audits do not use control
rows, since unreported fraud weakens the floor.

**The clock** is the newest transaction time, not the wall clock. With the wall clock, a replayed history is mature at once, and retention erases all of it.

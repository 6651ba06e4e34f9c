# Some banks score worse than alone

Found by an independent test on uneven splits of Xente and Give Me Some Credit (K29). **Narrowed** by [measured shares](../score-shares.md). Figures are PR-AUC, seed 0.

**Causes.**

1. The common test file holds other banks' customers, and each signal is ranked by its rate on the bank's own. At the credit bank for
   ages 57 to 63, a consensus threshold for 0.3% fires on 1.05% of the test rows, and the backbone's on 0.42%. Its score has 0.322 against its
   own model's 0.382. Calibrated on the test file's legitimate rows it has 0.369, and on its own later customers 0.258 against 0.257.
   Xente's worst bank goes from 0.572 to 0.730 in the same way, against 0.743 alone.
2. The floor gets a fixed share of the alerts however weak it is. On the credit data the consensus has 0.32 and the backbone 0.384, and a
   well-calibrated score 0.37.
3. Boosted trees beat the backbone at the largest credit bank (0.399) and at two Xente banks (0.74 against 0.725).

On their own later customers, 3 of 8 credit banks lose 0.003 to 0.016, and the three Xente banks with a local model 0.001 to 0.062, on
22 to 38 fraud rows each.

**What failed.** Six of the 8 credit banks score below their own model on the common file, and so they did with each of these:

| Change | Worst credit bank, from 0.322 | Worst Xente bank, from 0.572 |
|---|---:|---:|
| The consensus's share follows its recall | 0.314 | 0.539 |
| The local logit added to the backbone, weight 0.5 | 0.326 | 0.671 |
| The local logit added to the consensus, weight 0.5 | 0.324 | 0.678 |
| `backbone_share` 0.5 | 0.327 | 0.659 |

Calibrating on the scored file would make a row's score depend on the other rows.

**Test.** `test_bank_with_other_customers_scores_no_worse_than_with_its_local_model` in `tests/known_issues/test_score_limits.py`.

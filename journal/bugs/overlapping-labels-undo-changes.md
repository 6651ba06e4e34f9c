# An overlapping file of labels undid reversals and chargebacks

**Found by** an independent test of the row store, on the unchanged commands. A weekly list of chargebacks made 10 of 10 reversed rows fraud again, without a
warning.

**Cause.** One id in common with the reversal's file exempted all of its reversals, and labels from files of rows were not compared.

**Fix.** `decide_labels` compares with all earlier labels, and requires the replacing file to have restated most of the older overlap. It runs again when
earlier batches change. See [row-history.md](../row-history.md).

**Tests.** `test_replaced_label_returns_only_by_the_rules`, `test_overlapping_list_is_decided_again_once_the_reversal_is_back`.

**Cost.** A second chargeback inside an overlapping list needs `--force`. The import says so.

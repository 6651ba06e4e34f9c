# An added column multiplied the false alerts

**Found by** an independent test of daily operation. After an amendment added a column of pure noise, an alert rate of 1% gave 2.5%, and 0.1% gave 0.47%, without a warning.

**Causes.** The model read an added column as soon as one calibration row had a value, and recent fraud rows counted. The threshold came from legitimate rows that all lacked it.
Meanwhile the control rows taught that a recent row which resembles fraud is fraud; see [new-values-and-late-labels.md](../new-values-and-late-labels.md).

**Fix.** `bank/calibration_rows.py` finds the period in which each added column or level has values about as often as the newest rows do. The column is withheld from every part until that period has 32,768 settled
legitimate rows, or half of all. Only that period then calibrates. The local model trains without withheld columns. The same case now gives 1.01% and 0.10%.

The model without a backbone, which a server keeps for a flag, took the withheld schema for a lost consent and trained the local model again. It now keeps the stored one.

**Tests.** `test_calibration_rows.py`, and `test_new_feature_keeps_the_false_positive_rate` in `test_late_labels.py`.

**Cost.** With late labels, an added column helps only after `label_delay_days` and that period. A level that only fraud rows have is not read. A backbone or expert that does not depend on the column is unaffected.

# Five legitimate rows with a value made every row alert

Found by an independent test of the calibration fixes (`calibration-five-old-values-cover-column`). A bank filled an added column for its fraud cases and 5 cleared rows.
A file that had the column then alerted on 100% of its legitimate rows, at an alert rate of 1%.

**Cause.** The newest rows had no values, so the 5 rows were "as frequent as in the traffic", and the whole history counted as covered.

**Fix.** An added column is read only if 10 of the newest 2,048 rows that are not fraud have a value. A bank that fills it for more of its recent rows than that, but not for all, is still calibrated only for that share.

**Test.** `test_values_of_investigated_cases_alone_do_not_cover_a_column` in `tests/unit/serving/test_calibration_rows.py`.

# Five legitimate rows with a value made every row alert

Found by an independent test of the calibration fixes (`calibration-five-old-values-cover-column`). A bank filled an added column for its fraud cases and 5 cleared rows.
A file that had the column then alerted on 100% of its legitimate rows, at an alert rate of 1%.

**Cause.** The newest rows had no values, so the 5 rows were "as frequent as in the traffic", and the whole history counted as covered.

**Fix.** An added column is read only if 20 settled legitimate rows have a value. A bank that fills it for more cleared rows than that, but not for all, still gets the flood, which is a known issue.

The first fix asked for values in 10 of the newest 2,048 rows. An independent test (`calibration-sparse-added-column-never-read`) showed that a column in 0.2% of the legitimate rows was then never read,
and recall fell from 0.98 to 0.74. Stored rows do not tell a sparse column from one that was filled selectively.

**Test.** `test_values_of_investigated_cases_alone_do_not_cover_a_column` in `tests/unit/serving/test_calibration_rows.py`.

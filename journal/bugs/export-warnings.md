# A model without a floor gave no warning

Found by an independent test of input files (`data-backbone-alone-without-warning`, K12).

**Cause.** `simulate` discarded the warnings of its exports, `predict` had none, and none existed for too few experts.

**Fix.** `simulate` prints them and stores them in `report.json`, `predict` warns of a backbone alone, and an export
warns if the floor has at most three times as many experts as it distrusts.

**Test.** `test_simulate_and_predict_say_which_export_has_no_floor` in `tests/integration/test_simulate_resume.py`. The
find's script now exits with 2: two of its four banks have no rows, so its ring rightly has no quorum. The test uses a
bank with only fraud instead.

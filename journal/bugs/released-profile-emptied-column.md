# A profile of 0.3.0 accepted an emptied column

A lead from [column-as-empty-as-fraud](column-as-empty-as-fraud.md), which reproduced for an export of 0.3.0 and for a
bank without an intact accepted copy.

**Cause.** Such a profile has the lowest and highest missing share of a class, but not which class has which.

**Fix.** A bank's new file has labels, so its emptier class gets the higher share, and a tie gives the legitimate rows
the lower one. An emptied column is then held. So is a file with under 20 fraud rows whose legitimate rows were
always the much emptier class, until it is confirmed.

Scoring cannot decide: an export whose column is empty in fraud has the same shares as one whose column is empty in
legitimate rows, and refusing would stop every valid file of the latter. It warns, and a new export refuses.

**Tests.** `test_released_profile_warns_of_a_column_as_empty_as_in_one_class` and the test after it, in
`tests/unit/test_data_combined_defects.py`.

# A second sentinel distorted a column's scale

A lead from a reading of the code, which reproduced. With -999 in 10% of an age column and -9999 or 99999 in 7%, only
the first was reported, and the second set the scale.

**Cause.** Inference removed only the most frequent sentinel.

**Fix.** It repeats until none is left, or until one more would leave a constant column.

**Test.** `test_every_sentinel_is_reported_and_left_out_of_the_scale` in `tests/unit/test_data_uncommon_files.py`.

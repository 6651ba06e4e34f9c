# An expert scored by a column of which it had seen no value

**Found by** an independent test of daily operation. On Sparkov, experts that retrained after an amendment on older rows took three banks from 1% to 2.8% false positives.

**Cause.** Every feature got privacy noise at each step. The bins of values had no rows, so nothing but noise moved their weights.

**Fix.** An added column gets a prior scale of 0, and so exactly no weight, unless the noisy histogram of the legitimate rows shows values at 5 deviations. That histogram was already released, so no budget is spent,
and the stored form is unchanged. Detectors that 0.5.0 trained keep their noise. A scoring bank now [calibrates on the column's values](added-column-raised-alert-rate.md) before any expert reads it, which covers those too.

**Test.** `test_expert_gives_no_weight_to_added_columns_without_values`.

**Cost.** An expert ignores an added column with under a few hundred legitimate values.

# One sentinel hid another in the same column

**Found by** an independent test of scoring. Its script was lost, so the cases were rebuilt from the code.

**Symptom.** A placeholder that is refused alone was scored beside a second one.

**Cause.** Only the most frequent candidate was checked, even if it was a price of the training rows or only a
warning. Also, -1 had to lie beyond every other value, so one -5555 or -2 disabled it.

**Fix.** Every candidate is checked. A spike under 2%, or a value five times as frequent as the values near or
beyond it, counts if the training rows have nothing in its bin. Schema inference does not use these two kinds.

**Tests.** `test_rare_placeholder_does_not_hide_a_frequent_one`, `test_every_sentinel_of_a_column_is_reported` and
`test_rare_sentinel_of_the_training_rows_does_not_hide_another`.

# A large bank's labels did not confirm a pattern

**Found by** an independent test at full size. A bank with 33,251 fraud rows imported 9 labelled rows of another bank's pattern, and alerted on none of 400 further ones at 0.1%.

**Cause.** Only calibration rows count as hits, and those had 4,096 evenly spaced fraud rows, here one in 8.

**Fix.** The calibration also has the 8,192 fraud rows that were labelled last, whatever their transactions' times. No format changed.

**Test.** `test_newest_labels_confirm_a_pattern_however_many_fraud_rows_are_stored`.

**Cost.** A large bank calibrates on up to 12% more rows, and the parts' shares weigh recent fraud more. After 8,192 later fraud labels, a row counts only if the spaced sample has it.

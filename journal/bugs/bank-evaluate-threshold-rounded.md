# A printed threshold gave more false positives than it stated

Found by an independent test of scoring (`bank-evaluate-threshold-rounded`): 2.57% instead of at most 1%, on a file with few
distinct rows.

**Cause.** The threshold is a legitimate row's own score, and was printed with 6 decimals. Rounded down, it made an alert of every
row with that score.

**Fix.** It is printed in full, as in `--json`. Rounding up would instead lose the fraud just above it, and so falsify the recall.

**Test.** `test_printed_thresholds_are_not_rounded`.

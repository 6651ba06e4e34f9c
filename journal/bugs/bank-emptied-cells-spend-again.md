# Emptied cells gave spent rows a second budget

**Found by** an independent test of [the fix](bank-split-payments-hide-edits.md) for filled values. After -999 in 20% of the
numeric cells was exported as empty, 496 of 10,000 Handbook rows trained a second expert. In-process, replacing 0 by the real
value and emptying real values did the same.

**Cause.** Only the spent row's own missing values were left out of the comparison.

**Fix.** The same comparison also runs without the new row's missing values, and without numbers that were in 1% of the absent
spent rows and are at most half as frequent now. Treating every column's mode as missing was the other option; it would run at
each move of a rolling window.

**Test.** `test_rows_with_scattered_placeholders_get_no_new_budget`: 267, 63 and 263 of 3,000 rows before, none after.

**Cost.** On three banks each of Sparkov and Handbook, with the first third replaced by the last, no new row counted as spent. With
20% of the numbers missing, at most 0.012% did (0 before), and the comparison took up to 9.8 s for 44,000 rows (5.0 before).

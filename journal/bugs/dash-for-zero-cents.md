# "Fr. 20.-" was read as -20

**Found by** an independent test of input files. About 1,430 of 143,135 Sparkov scores changed, by up to 0.97, without a warning.

**Cause.** Every trailing hyphen was moved to the front as a sign, and `20.` is a valid number.

**Fix.** A hyphen directly after a decimal separator is an error. Reading it as zero cents would be a guess, since a
mainframe export can write -20 in the same way.

**Wrong guess.** The first fix made the form no number, so `schema infer` hashed a column of such amounts as a category.
An independent test showed it.

**Test.** `test_dash_after_the_decimal_separator_is_refused` in `tests/unit/test_data_silent_misreads.py`.

# An 18-digit code that arrived as a float was scored as another code

**Found by** an independent test of input files.

**How it showed.** Most of 400 scores differed from those of the integers, without an error.

**Cause.** Only ids were checked for lost digits.

**Fix.** Codes use the same check, `match_rounded_numbers`, under every schema. The printed form, such as `1.2345678901234568e+17`, is refused in an integer code, and from schema version 5 in any code.

**Cost.** A bank that has always delivered such floats must export the column again.

**Test.** `test_float_that_has_lost_digits_is_refused` and `test_text_of_a_rounded_number_is_refused` in `tests/unit/data/test_canonical_text.py`.

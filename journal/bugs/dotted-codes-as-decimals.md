# `schema infer` failed on codes such as `01.4100.0000`

**Found by** an independent test of the fixes to file reading (D20, D22). It followed from [an earlier fix](decimal-quantity-dropped.md).

**Cause.** Zero decimals were removed from any text, so the code became the number `01.4100`, and the column numeric.

**Fix.** They are removed only from numbers.

**Test.** `test_dotted_code_that_ends_in_zeros_is_no_decimal` in `tests/unit/test_schema_decimal_integers.py`.

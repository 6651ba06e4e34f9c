# The text codes `0E-1` and `0E-2` were one category

**Found by** a review of the fix for [`0E-10`](decimal-zero-code.md). Both were read as 0, and `5E-0` as 5.

**Cause.** The fix accepted every negative exponent, but a DECIMAL zero is written with one only from a scale of 7.

**Fix.** Without a decimal mark, only `0E-7` and smaller exponents are expanded. Text codes of that form remain the category 0, as documented.

**Not changed.** The review also doubted the refusal of `$.25` beside `$.250`. That pair is ambiguous: it may be 25 and 250 after the prefix `$.`.

**Test.** `test_codes_that_no_decimal_type_writes_are_kept` in `tests/unit/test_category_exponents.py`.

# Inference dropped or hashed the integers of a DECIMAL column

**Found by** an independent test of the fix for [`0E-10`](decimal-zero-code.md). An `overdraft` column of DECIMAL(38,10) was left out as an account number,
and 71 instead of 156 of 160 fraud rows had the highest scores.

**Cause.** At most two zero decimals were removed before digits were counted, so `235.0000000000` had 13. `0E-10` had hidden that in CSV files, as a fraction.

**Fix.** Classification removes four or more zero decimals, and reads `0E-10` as 0. It removes three if a value such as `0.000` shows that they are no thousands group.

**Check.** Of 131 generated files (12 distributions, up to 11 notations, 8 column names), 18 changed, each to the kinds of its plain integers.
The schemas of the `handbook` and `sparkov` sets are unchanged.

**Test.** `tests/unit/test_schema_decimal_integers.py`.

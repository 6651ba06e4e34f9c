# Month-first dates were refused as year first

Found by an independent test of the fixes to file reading. It refused `10/31/26`.

**Cause.** Year first was compared only with day first.

**Fix.** A value that is valid only with its year last, in either order, decides.

**Test.** `test_one_month_of_month_first_dates_is_not_year_first`.

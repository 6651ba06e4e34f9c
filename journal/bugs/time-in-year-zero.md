# A time in the year 0 crashed the reader

Found by an independent test of data replacement. `0001-01-01T00:00:00Z` is in the year 0 west of UTC.

**Cause.** The check for total rows, and error messages, converted cells to Python values, and `datetime` has no year 0.

**Fix.** Both stay in polars. [bank-zero-time-crash-loop.md](bank-zero-time-crash-loop.md) has the bank's side.

**Test.** `test_time_before_the_year_1_is_no_crash` in `tests/unit/test_time_spellings.py`.

# An unexpected error in a replacement file ended the bank

Found by an independent test of data replacement (`bank-zero-time-crash-loop`). A time in year 0 raised `ValueError` in the
reader, and the bank exited, also at every restart. This entry covers the bank's side, not the parser's.

**Cause.** The bank fell back to its accepted copy only for `RingvetError` and `OSError`.

**Fix.** Inspecting and encoding a replacement turn every other exception, and a panic of polars, into a `DataError`. So do
`doctor` and `confirm-data`.

**Test.** `test_unexpected_error_in_a_replacement_keeps_the_previous_rows`.

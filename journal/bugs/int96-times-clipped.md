# INT96 placeholders were scored as a Friday night

**Found by** an independent test of input files. `--missing-value 9999-12-31` matched nothing in an INT96 column, and about
7,065 of 143,135 scores changed, without a warning.

**Cause.** polars reads INT96 as nanoseconds, and gives the largest value, 2262-04-11 23:47, for any time outside their range.

**Fix.** That value in an INT96 column is an error that names the row and the export setting. It cannot be read as missing,
because the original date is gone. Reading such columns with pyarrow was not tried: it needs a second reader beside polars.

**Test.** `test_int96_time_outside_the_nanosecond_range_is_refused` in `tests/unit/test_data_silent_misreads.py`.

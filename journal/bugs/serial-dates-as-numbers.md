# Spreadsheet day numbers were inferred as a quantity

Found by inferring a schema from 77 rewritten copies of one file. `trans_date_trans_time` became numeric.

**Cause.** Day numbers counted only in a column whose last word is `date`, `datetime` or `timestamp`.

**Fix.** They also count under any other name of a time, if they lie between 2000 and next year. The whole range, 1990
to 2100, would match the seconds since midnight of 09:08 to 20:17.

**Test.** `test_column_gets_its_kind` in `tests/unit/test_data_uncommon_files.py`.

# An extra separator in every line hid stray quotes

A lead from a reading of the code. A trailing separator alone did not reproduce it. It also took quotes in
different columns of the first and last row, which made 200 rows one. Separators in the text of every merged line did too.

**Cause.** The shortest merged line needed exactly the field count of most records, which the merged record itself can set.

**Fix.** Every line needs at least the field count of the header. A real field of several lines with that many
separators in each now needs `quoting = "standard"`.

**Test.** `test_extra_separator_in_every_line_does_not_hide_stray_quotes` in `tests/unit/test_data_uncommon_files.py`.

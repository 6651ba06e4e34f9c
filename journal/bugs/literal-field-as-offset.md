# A constant field of timestamp_format was read as an offset

Found by an independent test of the fixes to file reading. With `%F %H-%M-00`, 12:30 became 06:30 in Chicago. 0.3.0 read it correctly.

**Cause.** Any signed literal counted as a zone. So did the minutes of `%H-00`, the fraction of `%S-000` and the day
of `%Y-%m-01`.

**Fix.** These fields are removed before the search. `-0000`, `-0500` and the `-00` of `%H:%M-00` remain offsets.

**Test.** `test_literal_field_in_a_format_is_no_offset` in `tests/unit/test_data_uncommon_files.py`.

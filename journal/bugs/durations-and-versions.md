# Durations and versions were inferred as times, and 3+ as stray text

Found by an independent test of the fixes to file reading. `05:30` gave an hour feature, and `10.8.29` was taken for a date. `0/1/2/3+` was
refused, unlike in 0.3.0.

**Cause.** The values of the first two are valid times, and the name was not consulted. The rule for a text cell in
a count ([text-cell-in-count](text-cell-in-count.md)) matched a level that is an interval.

**Fix.** A column named like a version is no time, nor are values without a date in one named like a duration. A
column of few values whose texts are all intervals is categorical.

**Open.** Under another name, these values equal real times. Requiring the name of a time would drop the hour of
every column named in another language. `tests/known_issues/test_misread_files.py` shows it.

**Test.** `test_column_gets_its_kind` in `tests/unit/test_data_uncommon_files.py`.

# Uncommon files that are misread or refused

Found by an independent test of the fixes to file reading. The README lists them.

**Cause.** An ambiguous missing value is read with the separator of the column. A literal `-00` matches an offset.
polars takes `^x$` for a pattern. Durations and versions match times. The rules for stray text and for rows above a
header also match valid files.

**Not fixed, and not tried.**

**Test.** `tests/known_issues/test_misread_files.py`.

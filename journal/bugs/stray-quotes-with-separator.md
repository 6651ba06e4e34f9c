# A quoted separator hid stray quotes

Found by an independent test of the fixes to file reading. 993 rows gave 493 scores.

**Cause.** Every merged line needed exactly the field count of the header.

**Fix.** Lines may have more.

**Test.** `test_quoted_separator_does_not_hide_stray_quotes`.

# The offset in "UTC +05:00" was dropped

Found by an independent test of the fixes to file reading. All 1,500 scores differed.

**Cause.** The word matched alone.

**Fix.** Spaces may follow it and its sign. The first version missed the sign.

**Test.** `test_stated_format_agrees_with_the_standard_library`.

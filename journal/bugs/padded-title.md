# A padded title was refused as a row above the header

Found by an independent test of the fixes to file reading. 0.3.0 skipped `2026,Report,`.

**Cause.** Only the positions of its numbers were compared with the data rows.

**Fix.** A line that ends in more empty fields than every line below the header, within the first 50, is a title.

**Test.** `test_padded_title_with_a_number_is_skipped` in `tests/unit/test_data_uncommon_files.py`.

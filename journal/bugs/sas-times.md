# Old SAS times are read ten years late (K17)

Found by a review of time parsing.

**Cause.** SAS counts seconds from 1960.

**No fix is possible in the reader.** The SAS times of 2015 are, byte for byte, the Unix times of 2025, which must be
accepted. Requiring `"%s"` for every Unix time would refuse valid files that are promised to work.

**Test.** The expected failure `test_old_sas_times_are_right_or_refused` in `tests/known_issues/test_input_files.py`.

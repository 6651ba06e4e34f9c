# A held file was recorded as trained

Found by an independent test of input files (`data-held-file-recorded-as-trained`).

**Cause.** `simulate` recorded the files that it was given.

**Fix.** It records the files that the banks accepted.

**Test.** `test_held_file_does_not_count_as_trained_and_the_lap_count_does_not_fall` in
`tests/integration/test_simulate_resume.py`.

# simulate refused a file that data validate accepted

Found by an independent test of input files (`data-simulate-refuses-valid-file`).

**Cause.** It counted rows without the schema's names, so it could take a title for the header.

**Fix.** It opens the file as training does.

**Test.** The `original` run of `tests/integration/test_simulate_resume.py` has such a file.

# A suspended bank kept an outdated export in a simulation

**Found by** reading the code in an independent test of the operator's tools.

**How it showed.** A bank was suspended and the run was extended. Its `model` still held the earlier release, although the manual said that it had none.

**Cause.** Only active banks' exports were replaced, and only flagged ones deleted.

**The manual was wrong,** and now says that the export stays. Deleting it was tried and undone: it is a valid model, which a removed bank cannot export again.

**Test.** `test_suspended_bank_keeps_its_export_of_an_earlier_release` in `tests/integration/test_simulate_resume.py`.

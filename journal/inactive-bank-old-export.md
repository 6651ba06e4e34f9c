# A suspended bank kept an outdated export in a simulation

**Found by** reading the code in an independent test of the operator's tools.

**How it showed.** A bank was suspended and the run was extended. Its `model` still held the earlier release, although the manual said that it had none.

**Cause.** Only active banks' exports were replaced, and only flagged ones deleted.

**Fix.** After the active banks' exports succeed, an inactive bank's export of another release is deleted. One of the final release stays,
since it is right and a removed bank could not export it again.

**Cost.** A bank that wants the earlier release must copy it first, as an active bank must.

**Test.** `test_suspended_bank_keeps_only_an_export_of_the_final_release` in `tests/integration/test_simulate_resume.py`.

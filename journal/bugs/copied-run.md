# A copy of a run commanded the original

Found by an independent test of the operator's commands (`operator-copied-run-commands-original`). The copy flagged a
bank of the running original, and deleted its exports.

**Cause.** A copy has the same keys and ports, and its configurations held absolute paths of the original.

**Fix.** Paths inside a run are relative. A run locks its replica addresses before it sends anything. Testing the ports
alone is not enough, since one is free while its replica restarts.

**Test.** The two `test_copy_*` tests in `tests/integration/test_simulate_resume.py`.

# An interrupted resume truncated the ledger

Found by an independent test of the operator's commands (`operator-interrupted-resume-truncates-ledger`).

**Cause.** On exit, the run wrote the entries that it had read so far over `ledger.jsonl`.

**Fix.** A prefix of the stored ledger does not replace it.

**Test.** `test_interrupted_resume_keeps_the_whole_ledger` in `tests/integration/test_simulate_resume.py`.

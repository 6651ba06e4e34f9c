# A recovery silently undoes a flag from before the upgrade

**Found by** an independent test of the operator's tools (B19, R11, O13). **Open.**

**How it showed.** With 0.3.0 or 0.2.0: a backup, then `--flag-bank`. After the upgrade, that backup was restored and a recovery forced. `simulate`
exited with 0 and no warning, and its exports had all 3 turns of the flagged bank (2 of 2 runs). The same flag made with 0.4.0 is repeated.

**Cause.** Lost commands are known only from `acknowledged-commands/`, which earlier releases did not write.

**Not built.** Storing the ledger's flags at the first start. `store_entry` takes its command for the newest, and would delete a later lost
suspension of that bank. It would also miss a recovery before that start, and the operators of a deployment. The upgrade's second step, a new
backup, avoids the bug.

**Test.** `test_lost_flag_from_before_an_upgrade_is_repeated` in `tests/integration/test_simulate_resume.py` is an expected failure.

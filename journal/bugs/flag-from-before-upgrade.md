# A recovery silently undoes a flag from before the upgrade

**Found by** an independent test of the operator's tools (B19, R11, O13).

**How it showed.** With 0.3.0 or 0.2.0: a backup, then `--flag-bank`. After the upgrade, that backup was restored and a recovery forced. `simulate`
exited with 0 and no warning, and its exports had all 3 turns of the flagged bank (2 of 2 runs). The same flag made with 0.4.0 is repeated.

**Cause.** Lost commands are known only from `acknowledged-commands/`, which earlier releases did not write.

**Fix.** At a run's first start with a `command_directory`, `simulate` stores every command of `RUN/ledger.jsonl`. That file survives a recovery, so
the order of recovery and upgrade does not matter. `store_entry` was not reused: it takes its command for the newest, and would delete a later one.

**Limit.** A deployment has no such copy. Its only record of those commands is the ledger that the recovery loses, and until then a new backup
protects them as well as an import would. That backup is an upgrade step.

**Test.** `test_lost_flag_from_before_an_upgrade_is_repeated` in `tests/integration/test_simulate_resume.py`.

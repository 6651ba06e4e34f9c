# A forced recovery undid a flag of `simulate` without notice

**Found by** an independent test of the operator's tools (R11).

**How it showed.** After a restore of an earlier backup, the resumed run exported the flagged bank's turns and expert, and overwrote the
`ledger.jsonl` that held the flag.

**Cause.** `simulate` submitted commands without the operator's record of them, and never read that record.

**Fix.** It stores its commands as the other tools do, and repeats each lost flag, suspension or removal once. It names the other lost commands.
Repeating every member status failed an independent test: a lost `member resume` undid a new `--flag-bank`, and a refused one ended every start.
An error would leave no running ring in which to
repeat a flag of a checkpoint. A ledger file that the new one does not extend is kept under another name.

**Test.** `test_flag_that_a_forced_recovery_undid_is_repeated_before_the_export` in `tests/integration/test_simulate_resume.py`.

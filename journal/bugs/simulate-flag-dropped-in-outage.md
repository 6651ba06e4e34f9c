# `simulate` dropped a lost flag if an outage interrupted its repetition

**Found by** an independent test of the operator's tools (B19, T17). It followed from [an earlier fix](simulate-lost-flag.md).

**How it showed.** The replica was paused for 40 s just after the warning `Repeating it.` The run ended with status 0, and every export had all
3 turns of the flagged bank (2 of 2 runs). With a pause of 5 s, the flag was repeated.

**Cause.** The command counted as handled before it was submitted, and the monitor treats a timeout as an election.

**Fix.** A repeated command counts as handled once the ledger has it.

**Test.** `test_repetition_of_a_lost_flag_outlasts_an_outage` in `tests/integration/test_simulate_resume.py`.

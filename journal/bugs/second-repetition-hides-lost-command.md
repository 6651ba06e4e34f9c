# Running a repeated command twice hid a later lost one

**Found by** an independent test of the operator's tools (O2).

**How it showed.** A recovery lost `member resume` and then `member suspend`. After two runs of the first, `status` no longer listed the second.

**Cause.** The second run found its entry in the ledger, so it counted as a new command, which supersedes lost ones.

**Fix.** A command whose entry is already stored is not compared again with the commands before that entry.

**Test.** `test_second_run_of_a_repeated_command_keeps_a_later_lost_one` in `tests/unit/test_lost_flags.py`.

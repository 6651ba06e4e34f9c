# A running `simulate` did not notice a forced recovery

**Found by** an independent test of the operator's tools (B17, B19, R13).

**How it showed.** One flipped bit cut a flag from a single replica's ledger, and the operator ran `replica recover` while the command waited. It
exited with 0 and exported a release with the flagged turn, while its report showed the flag (2 of 2 runs). In another case it waited for ever.

**Cause.** The monitor only asked for entries after its last one, and took a shorter ledger's empty answer for "up to date".

**Fix.** Each poll first reads the monitor's last entry again. If the ledger lacks it, the command fails, and the next start repeats the lost
commands. Folding the new ledger in the same process was not built: it would have been a second way to resume.

**Cost.** One more call in each poll.

**Test.** `test_running_monitor_notices_that_a_recovery_abandoned_its_entries` in `tests/integration/test_simulate_resume.py`.

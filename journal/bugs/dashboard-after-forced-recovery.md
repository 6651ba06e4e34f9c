# The dashboard kept abandoned entries, and exited

**Found by** an independent review of the code, then on a real ring.

**How it showed.** After a restore and `replica recover`, the ledger had 110 of its 293 entries. The page still showed
an abandoned command as live. Later the process exited with an error that read like a forged ledger. It also exited
when its member was suspended.

**Cause.** The follower continued from its own length, never compared heads, and caught only unavailability.
`ReadLedger` lowered a start beyond the end, and so could return entries of other indexes.

**Fix.** The status carries the head hash of a linearizable read. The follower reads up to that head, and is live only
if the hashes agree. A higher epoch at the head makes it fold the ledger again. Any other difference, a refusal, or
20 s without a finished poll shows `unavailable` with the cause and the age of the figures, and it keeps polling.
`ReadLedger` returns nothing beyond the end. A dashboard in a replica's directory, which left out that replica, now
asks all.

**Rejected.** Starting again whenever the ledger is shorter: a ledger that lost entries without a recovery would
look live.

**A wrong guess.** The script still failed after the fix, which looked like the polling delay. The page was current
from the first of 14 samples. The script searches for the reason of the abandoned command, and the page now had the
warning of `status` that quotes a lost command. The page names only the command's type, and refers to `status`.

**Tests.** `tests/unit/test_dashboard_follower.py`, and the last four of `tests/integration/test_monitoring.py`.

**Cost.** One more read of one entry in each poll that finds news, and one fold of the ledger per forced recovery.

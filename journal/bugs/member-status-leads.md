# A change of membership repeated or cancelled a turn

Both were leads from reading the code. Both reproduced in one process; neither was shown on separate processes.

| Symptom | Cause | Fix |
|---|---|---|
| With 40 banks and `rollback_horizon = 32`, a bank that was suspended and resumed after 35 turns got a second turn in lap 1 (T16). | `member resume` looked for past turns only in the retained lineage. It takes a lap longer than the horizon, which is 1,024 by default. | The state keeps each bank's highest lap beyond the horizon, and ledger version 4 queues no turn up to that lap. Reading the archive was no option, because banks apply the command to a snapshot. |
| A suspension or key rotation between the completion and the sealing refused the turn as `malformed`, so it was no longer owed. | Every invalid completion was blamed on the bank. The leader also closes the bank's calls, so the interval is a few iterations of its event loop. | The reason is `member_inactive` or `disconnected` if the membership changed. |

**Tests.** `tests/unit/test_member_status_changes.py`.

**Cost.** One integer for each bank in a snapshot.

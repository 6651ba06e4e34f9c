# A run that missed its turns is not complete

**Problem.** With every bank or every replica's link too slow, each turn timed out four times and was dropped. The run ended as `complete` with 1 of 8 turns
([slow-leader-link.md](bugs/slow-leader-link.md)), and released them. Yet a run must end without a minority of dead or malicious banks (P6).

| Option | Result |
|---|---|
| No run completes with any missed turn | Not built. One bank could hold up every release. |
| A new phase, `incomplete`, after the last lap | Not built. It names the loss without repairing it, and a ring without a last lap never reaches it. |
| Pause the ring | Not built. A slow hour would need an operator. |
| Compare missed and accepted turns over the run | Not built. After a year of accepted turns, no outage would reach the limit. |
| Once most banks have missed their latest turn, queue those turns again | Chosen. It is the limit at which the ring already waits for dead banks, and it needs no operator once the cause ends. |

The state holds one slot for each bank, so a snapshot stays bounded. The turns go 8 back and not to the end of the queue: at the end, an endless ring
would plan new laps while it keeps the old ones. They carry no committee membership, like any deferred turn. The leader grants each its whole timeout again, or
a bank that needs more than `step_timeout_seconds` could never finish.

**Limits.** Up to half of the banks can still miss turns in a complete run, and the turns that a bank missed before its latest one are not queued again.
The report, `report.json` and the dashboard list every missed turn.

**Tests.** `tests/unit/protocol/test_missed_turns.py`. The history checker has its own statement of the rule in `missed_turn_checks.py`.

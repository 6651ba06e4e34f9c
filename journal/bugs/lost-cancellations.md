# Any retry loop could lose its cancellation

**Found by** a search for the mistake of [the receipt loop](receipt-loop-loses-cancellation.md) in all other tasks.

**How it showed.** In a unit test, a bank's job loop went on after its task had been cancelled, and its caller waited for it.
Such a process ignores SIGTERM, since only the first signal has an effect.

**Cause.** Each of these can report a simultaneous result or error in place of a cancellation, inside a retry loop:

| Call | Loop |
|---|---|
| `asyncio.gather` in a bank's verifier and workspace | `BankAgent._repeat_job` |
| `asyncio.wait_for` of Python 3.11 | The retry of idle training |
| The `TaskGroup` of `open_ledger` | `run_replica`, after a rewound ledger or a full disk |
| Deleting `etcd.pid` on a read-only disk, in a `finally` block | `_supervise_backend` |

**Fix.** `cancel_tasks` cancels again every 2 s until the tasks have ended. A check in each loop would miss the next such call.

**Test.** `tests/unit/test_lost_cancellation.py`.

**Not established.** Whether this or the receipt loop kept [an overloaded replica](one-way-firewall.md) from exiting for 30 s.

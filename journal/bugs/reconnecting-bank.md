# A bank that kept reconnecting held back the final release

**Found by** reading the code, then shown on real processes by an independent test
(`core-reconnecting-bank-holds-final-release`). One bank opened and closed its stream every 10 s, and the ledger stood still.

## Cause

At the end of a run the leader waits for a bank that has been absent for less than `rejoin_timeout_seconds`. Each
reconnection restarted that time, and was too brief for a turn to open.

## Fix

The leader also adds up how long it has waited for each bank at the current tip, and stops at `max_deferral_count + 1`
times the timeout. A limit of one timeout would have cost an honest bank its turn after two slow restarts.

## Test

`tests/unit/test_replica_rejoin_wait.py`.

## Cost

Such a bank can still delay the end by 80 s for each accepted turn and each new leader.

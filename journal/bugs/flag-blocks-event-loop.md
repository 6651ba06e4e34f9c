# A flag on a long ledger blocked every replica (K55)

**Found by** the restart benchmark ([replica-restart.md](../replica-restart.md)).

**Cause.** A flag passes over the whole archive, and ran on the event loop. For seconds no replica sent a heartbeat or a status.

**Fix.** A thread applies the flag to a copy of the state, which then replaces it in one step. Archived checkpoints are
shared, not copied. Reading only the checkpoints after the target would not have helped a deep flag, which a flag of a bank nearly always is.

Longest gap of the event loop in seconds, on a built state with 350,000 turns of 240 banks; three runs each, on a shared machine:

| Flagged turn | Before | In a thread | And without copying slots that are discarded |
|---|---|---|---|
| 10 before the tip | 1.21, 1.43, 4.87 | 0.10, 0.10, 0.10 | 0.10, 0.10, 0.14 |
| The second of the run | 4.22, 4.22, 4.51 | 1.48, 1.50, 1.67 | 0.11, 0.12, 0.12 |

I expected the thread to be enough. The remaining 1.5 s was a garbage collection that 350,000 new slots triggered, which
holds the interpreter lock: with collection disabled the gap was 0.08 s.

The first version locked only the application. A leader also receives its own entry from the ledger, and would have validated
it against checkpoints that the thread had already marked. The lock now covers that validation.

**Test.** `tests/unit/test_replica_flag_thread.py`.

**Cost.** A copy of the state, without its archived checkpoints, for each flag. Turns and reads still wait for the flag: 1.4 to 2.0 s on that state.

# A lost flag of a restore was not listed

**Found by** an independent test of the operator's tools (`operator-lost-flag-of-restore-unlisted`).

**Symptom.** A flag of checkpoint 93, a `restore` that copied turn 20, was lost in a forced recovery. `status` did not list it, its
repetition was refused as needless, and the run completed with turn 20.

**Cause.** The tool asked only whether the flagged id was abandoned. A flag also removes the turn that a restore copies, the other
checkpoints of that turn, and releases with the same weights.

**Fix.** A flag's file also holds the entries that identify those checkpoints, and `status` lists the first that the ledger holds and
that can still be flagged. Releases are matched by digest, because the recovered ring can make the same one again. The entries were
in separate files named by index, which a flag in a later epoch could overwrite.

**Limit.** Earlier checkpoints of the same turn are taken from the snapshot after the flag, which omits archived ones.

**Tests.** `test_lost_flags.py`.

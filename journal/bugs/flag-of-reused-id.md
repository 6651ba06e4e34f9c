# A repeated flag removed another bank's turn

**Found by** an independent test of the operator's procedures (`operator-repeated-flag-removes-other-turn`), in 2 of 2 runs.

**Symptom.** After a restore and a forced recovery, the operator repeated every later flag, as documented. 2 and 5 of 12
commands exited with 0 and removed an unrelated turn for ever.

**Cause.** A checkpoint's id is the index of a ledger entry, and the new epoch uses the abandoned indexes again.

**Fix.** The operator [keeps the entry of each command](../old-disks.md). If one of them flags the same id, and the
ledger's entry at that index is absent or from a later epoch than that flag, the command is refused, with any reason.
`status` does not list such a flag among those to repeat. Requiring a digest for every id after a recovery would also
cover other operators, but breaks every script that flags by id on a ring that was ever recovered.

**What remains.** An operator who repeats a colleague's flag, or one sent with 0.3.0, has no such entry, and must check
the id with `checkpoint list`.

**Test.** `test_recovery_procedures.py::test_repeated_flag_of_an_abandoned_checkpoint_is_refused`.

**Cost.** To flag the newer checkpoint with that id, the operator deletes the file that the error names.

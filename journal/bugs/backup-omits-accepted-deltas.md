# Backups omitted accepted turns and releases

**Found by** an independent test of the operator's tools (`operator-backup-omits-turn`) and a code review
(`review-backup-omits-audited-release`), each in 2 of 2 runs.

**Symptom.** `replica backup` and `replica restore` exited with 0, and the restored ring could not rebuild its tip or
export its release. One backup lacked 33 of 531 turns and 25 of 59 releases. If the wrongly paired candidate had been
refused, every later backup failed instead.

**Cause.** The backup had its own copy of the rule for which objects to keep, and paired each acceptance with the newest
sealed candidate. That was right until ledger version 3 opened a release beside a turn. `restore` trusted the manifest.

**Fix.** The copy of the rule is deleted. Both commands fold the ledger with `ReplicaFold` and take `ObjectIndex.required`.
A restore copies all that there is, also from `archive.replaced-N/`, then names the checkpoints without a delta and the
flags after which the tip and the served releases can be rebuilt, and exits with 1. It adds to a ledger of the same
history, so that several backups can be combined and a newer ledger is never archived to make room for an older one.

Every other reader of ledger records or of `state.attempt` was read: the summary, the counters, the evidence log, expert
retention, the dashboard, the benchmarks' turn log, the attack outcomes and the history checker. All match by attempt id,
or mean the turn. None had the fault.

**Tests.** `test_replica_backup.py::test_backup_holds_every_accepted_delta_of_overlapping_attempts` has both orders of
sealing, with and without a refusal. `test_stored_incomplete_backup.py` restores a backup that 0.3.0 wrote, and completes
one by repeating it. `test_backup_procedure.py` loses every disk of a live ring.

**What failed.** Waiting for 0.3.0 to omit both a turn and a served release by chance gave no such backup in 6 minutes of
rings of 24 turns. The generator now delays each release until a turn is sealed, and accepts any release.

**Cost.** The backup format is unchanged, apart from an empty `backup.lock`. The fold keeps the replica's indexes in
memory, but the ledger is now streamed instead of held twice. Neither was measured. A delta that a backup of 0.3.0
omitted cannot be brought back once every replica's disk is lost.

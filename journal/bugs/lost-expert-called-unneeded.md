# A lost expert was called unneeded

**Found by** an independent test of the operator's tools (`operator-backup-calls-lost-expert-unneeded`).

**Symptom.** With one bit flipped in 1 of 4 accepted experts of a single replica, exports failed. `replica backup` exited with 0 and
said that no release needed the expert, and `status` had no warning.

**Cause.** Backup and restore took "no delta needs a flag" for "nothing is needed". The warning and the metric covered only deltas.

**Fix.** Both commands exit with 1 and name the bank if any expert that replicas must hold is absent: accepted, in an older served
release, or awaiting a review. `status` warns and `ringvet_lost_experts` counts. The remedies need no new mechanism: a bank's expert
cache has the format of `objects/`, and a flag of the bank withdraws the expert.

**Tests.** `test_lost_expert_procedures.py`, which runs both remedies, and
`test_replica_backup.py::test_lost_expert_fails_the_backup_and_the_restore_until_it_is_withdrawn`.

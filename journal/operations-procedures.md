# The procedures of docs/operations.md as tests

The backup's omissions and the loss in a rolling replacement both passed tests that ended with "the ring trains again", on
ledgers without a release beside a turn. `tests/procedures.py` starts from a ring with overlapping audits and a flag, and ends
by training to a new release, rebuilding every accepted checkpoint from each replica's own disk, and exporting that release.

| Rows or procedure | Tests on that ring |
|---|---|
| A bank crashes, freezes or is cut off; too many are down; its disk is full, corrupt or lost; `profile_damaged`; its expert fails; a malicious bank; the pause after automatic rollbacks | `test_operations_banks.py` |
| One replica crashes, freezes, is cut off, loses its etcd member, has an old, empty, corrupt or full disk, ignores its snapshot, or cannot start etcd | `test_operations_replicas.py` |
| Replacing and moving a replica; the files of a checkpoint; lost deltas | `test_object_repair_procedures.py` |
| Backup and restore; `key_rotated` | `test_backup_procedure.py`, `test_stored_incomplete_backup.py` |

These rows keep their earlier tests, or have one without a ring, and so do not end with that check:

| Row | Tests |
|---|---|
| A slow bank | `test_documented_failures.py` |
| A silent verifier; bad frames | `test_reported_failures.py`, `test_misbehaving_bank.py` |
| A replaced data file; spent rows | `test_idle_training.py` |
| A file without rows | `test_banks_without_rows.py` |
| Corrupt etcd data; etcd exits at every start; its quota | `test_ledger_recovery.py`, `test_etcd_versions.py`, `test_etcd_failures.py` |
| No release passed its audit | `test_rollback_scenarios.py` |
| An unknown outcome; expired certificates | `test_command_retries.py`, `test_certificate_renewal.py` |
| Duplicate and stale bank processes; delayed downloads | `test_duplicate_banks.py`, `test_download_limit.py` |
| `roster_not_stored`, `fold_snapshot_not_stored` | `test_unwritable_caches.py` |

The rows for a majority of the replicas belong to the tests of forced recovery. Writing these tests showed no further bug.

# A bank that was once restored locked itself out by the request limit

**Found by** an independent test of limits (`limit-restored-bank-exceeds-rate`).

**Symptom.** 20,000 turns after a restore, each `bank export` disconnected the running bank 9 times with `RESOURCE_EXHAUSTED`, and it missed turns.

**Cause.** Such a bank ranks all versions of its end layers. The replica read every bank's checkpoints to list them, and charged that time to the quota that heartbeats use.

**Fix.** Beyond `rollback_horizon`, `list_versions` reads only the bank's own rows through the archive's index. A turn there is an ancestor exactly if it is settled and not flagged.
A year of daily laps is then one page. `ListEndLayerVersions` also has a quota of its own, so a long list in a small ring delays only itself.
Ranking only recent versions was rejected: after a start from the seed, an old version from a backup can still be the best.

**Tests.** `test_request_quotas.py`, `test_page_of_versions_reads_no_archived_turn_of_another_bank`, and `test_flag_properties.py`, which compares the pages with a walk after each random command.

**Cost.** A malicious bank can use a third 5% of a replica's event loop.

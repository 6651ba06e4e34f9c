# A forced recovery ignored the intact entries in corrupt files

**Found by** the review of the entry repair, which listed it as a limit.

**Symptom.** Two replicas each had one corrupt entry, at different indexes, and no etcd log was left. Each cut its log before that entry and kept the file.
The recovery took the longer prefix, although the two files together held every entry.

**Cause.** A repair verifies copies backwards from etcd's newest entry. A recovery has none, so it did not read the files.

**Fix.** The founder follows `previous_hash` forwards from its own last entry, through every present replica's files. Entries from before the present epoch may have been abandoned,
so they count only if the chain reaches that epoch.

**Tests.** In `tests/integration/test_entry_repair.py`: `test_forced_recovery_joins_the_intact_entries_of_corrupt_files`
and `test_forced_recovery_ignores_abandoned_entries_in_a_corrupt_file`.

**Cost.** A few calls to each replica during a recovery, and one for each 64 entries that it finds. A replica that fails such a call supplies nothing, and the recovery goes on.

# A restored bank compared its file with an abandoned turn's

**Found by** reading the code, and reproduced in a unit test. Attempt 90 trained on 1,000 rows and was abandoned, and attempt 40
then trained on 2,000. After a restore, a file of 1,000 rows was loaded and not held.

**Cause.** `find_newest_summary` took the highest attempt id, but ids start again lower after a forced recovery.

| Option | Result |
|---|---|
| Ask the ledger | A bank admits its file, and `doctor` checks it, without a replica. |
| Back up `current.json` | The result depends on the order in which backups are restored. |
| A counter in the summary | It starts again after a lost disk. |
| **The time at which the file was accepted** | Chosen. Equal times, as in files of 0.3.0, are ordered by id. |

**Test.** `test_restored_bank_compares_its_file_with_its_last_turn_despite_a_lower_attempt_id`.

**Cost.** One optional field in a profile and in `accepted-data/record.bin`. The order relies on the bank's clock.

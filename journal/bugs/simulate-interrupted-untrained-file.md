# A file that changed during an interruption was recorded as trained

**Found by** an independent test of the operator's tools (`operator-simulate-untrained-file-recorded`).

**How it showed.** A run was interrupted after its last turn, and a bank's file grew from 6,000 to 12,000 rows. No resume
trained on them or said so.

**Cause.** The start that completed a lap count recorded the files that the banks had accepted by then, whether or not a turn
had used them. The same held for a change after one bank's last turn, and for a refused turn.

**Fix.** `data_loaded` logs the file's digest. `simulate` records the digest that precedes `turn_started` of each bank's newest
turn in the model, and warns after the run. Without such events, as in a log of 0.3.0, the stored digest stays.
The first fix compared it with the files as they were before the run, and for flagged banks too. An independent test showed false and
missing warnings for a file that was replaced meanwhile.

| Option | Assessment |
|---|---|
| Write the record when a start is interrupted | A killed start writes nothing. |
| Compare the time of the file's acceptance with the turn's | A copied or touched file is accepted again. |
| The bank's log | Chosen. It spans all starts, and needs no clock and no new file. |

**Test.** `test_file_that_changes_after_the_last_turn_of_an_interrupted_run_is_reported`.

**Cost.** One more pass over each bank's log. A run that 0.3.0 never completed has neither digests nor a record, so a bank
whose last turn is from then still counts as trained on its present file.

# After an added column, a bank with many files did no work

**Found by** an independent test of limits (`limit-added-column-stalls-bank`).

**Symptom.** With 301 daily files, the bank neither trained nor voted for 77 s while it counted as connected. Four honest turns timed out.

**Cause.** It read every file again for the new column before it loaded its rows and restarted its agent.

**Fix.** If several imported files are unchanged and must be read only for added columns, the bank loads its stored rows first, and the watcher reads the files beside its work.
Doing so at every start was rejected: after a correction of the input options, the bank would train on misread rows.

**Tests.** `test_rereading_files.py`.

**Cost.** Turns in that time have no values of the new column, and new files wait for the reading.

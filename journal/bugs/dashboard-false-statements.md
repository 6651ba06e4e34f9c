# False statements on the dashboard and in the report

**Found by** two independent checks in a browser (K25 to K27), the second on 8 banks and 3 replicas.

| How it showed | Cause | Fix |
|---|---|---|
| Green "running" 45 s after two replicas died, with text selected | The script hid its warning even if it kept the content | The page turns grey and says that it is frozen |
| Old figures had no age; after a simulation, an old release looked current | Only the badge knew of the outage | A notice gives their time and the run's phase then |
| Green with most banks dead, or a data file not loaded | The warnings were in the command line's module | Both use `consortium/status_warnings.py`; the badge turns amber |
| A run under `none` had "7 of 7 passed" and "No turn is suspect" | Banks sign without a check under that policy | A notice; no scores or verdicts |
| 30 turns that `zorro` discarded were "accepted" | The badge ignored the lineage | "not in the lineage" |
| An honest bank was "flagged"; a cancelled turn counted as refused | The charts used `is_flagged`, which descendants have too | One function gives table and charts the status of `checkpoint list` |
| 7 banks "verifying" in a paused ring; a dead one "training" | The chart predicted the committee, and drew the trainer last | Only seated, connected banks with rows, and only under a leader |
| "10 rolled back" for 9 turns | Releases and restores were counted | The fall of the tip's height, and the owed turns |
| "3 laps trained" after 13 | It was the setting | Finished laps in the lineage |
| Honest banks on the watchlist | Entries named their author from a score of 0.3, and honest turns reach 0.6 | Names from 0.65 |
| A report vouched for a release that was flagged later | It had no time or identity | Policy, time, head hash, root fingerprint, release digest. `simulate` deletes the reports with a flagged export. |
| The user name "Jürgen" got 401 | FastAPI decodes the header as ASCII | The password is compared as bytes |

Checking the states of 0.4.0 added warnings for owed turns, a due review, banks without rows and lost deltas, and late
objections beside "5 of 5 passed". The page shows no epoch number. `simulate` said "a checkpoint was flagged" for every
refusal without a detail; it now says "cancelled" only where that is so.

**Tests.** `tests/integration/test_dashboard_statements.py` and `test_monitoring.py`, in Chromium;
`test_watchlist_names_no_bank_for_a_score_that_honest_turns_reach`;
`test_interrupted_flag_leaves_no_report_of_the_withdrawn_release`.

**Costs and limits.** Light poison below 0.65 is listed without its bank; the lineage has each turn's score. An honest
turn above 0.65 is still named. `ledger verify` and `report.json` still count a cancelled turn as refused with
`rolled_back`, because stored ledgers must verify with the same output.

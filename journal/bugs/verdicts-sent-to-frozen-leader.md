# After a takeover, verdicts went to the frozen leader first

**Found by** an independent test of the core (L6). An unreleased [fix for deposed leaders](leadership-leads.md) caused it.

**How it showed.** A leader that froze during a vote delayed the next turn by 5.3 to 6.2 s, against 3.4 to 3.6 s in 0.3.0.

**Cause.** A bank called the signer of a snapshot's last entry first. In a successor's first snapshot, that is its predecessor.

**Fix.** If that replica has been silent for three of its heartbeat intervals, the bank calls the snapshot's sender. The last four samples took 3.3 to 3.5 s.

**Test.** `test_first_snapshot_of_a_successor_redirects_calls_from_a_silent_leader` in `tests/unit/test_bank_view_leaders.py`.

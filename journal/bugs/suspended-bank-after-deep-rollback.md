# A suspended bank lacked 3 turns after a rollback of 40 laps

**Found by** an independent test, once, as a lead. Its ledger was not available for this check.

**Cause.** It matches the documented limit `max_retraining_laps`. A flag makes turns owed up to 16 laps after the first one that it
queues. Later laps are planned like new ones, so a bank that is suspended or down during them has no turn in them.
`checkpoint list` shows those turns as `rolled back`, and the history checker exempts them.

Signed in-memory ledgers of 4 banks trained 40 laps. One bank was suspended, and the first turn was flagged. Both orders gave:

| `max_retraining_laps` | The bank is resumed | Its laps missing at the end |
|---|---|---|
| 16 | In lap 18 | None |
| 16 | In lap 21 | 18, 19 and 20 |
| 16 | After the last lap | 18 to 40 |
| 64 | In lap 21, or after the last lap | None |

No other bank lacked a turn. A bank that was down instead lost laps 18 to 40 in the third case, and none in the others.

**No fix.** Owing every lap would make snapshots grow with the depth of a rollback, and a requeued turn holds back the next release,
which this limit exists to bound. A charter with a higher limit keeps all turns.

**Test.** `test_suspended_bank_misses_only_the_laps_beyond_max_retraining_laps`.

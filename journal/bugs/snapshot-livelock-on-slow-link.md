# A bank was marked dead while it received a snapshot

**Found by** an independent test of the core (`core-snapshot-livelock-on-slow-link`).

**How it showed.** 4 banks at 2 Mbit/s, a snapshot of 890 kB and one flag. No turn was accepted in 180 s, over 100 attempts
were refused as `disconnected`, 9 to 12 laps were used up, and each bank loaded about 47 snapshots.

**Cause.** A bank only answered heartbeats, and those queue behind any large message on the connection. Its late answer made
it alive again, which sent the next snapshot. The `ReadLedger` call that checks a snapshot has the same flaw: it stops the
answers, and its reply, with a deadline of 3 s, can queue behind a second snapshot.

**Fix.** Before a snapshot, the leader sends an interval, a quarter of `heartbeat_timeout_seconds`. The bank's existing status
task sends at that interval until the bank is idle or disconnected, or the term ends. The `ReadLedger` deadline is 120 s.

| Option | Assessment (only the last was implemented) |
|---|---|
| An allowance for the snapshot's size | It guesses a bandwidth, and delays the detection of a frozen bank. |
| Resubscribe with only the missing entries | The first snapshot still costs the bank its turn. |
| Chunks, each of them answered | It covers neither `ReadLedger` nor other calls on the connection. |
| Unprompted heartbeats in place of answers | Two unsynchronised timers tolerate a shorter stall of the bank. |
| Unprompted heartbeats beside the answers | Chosen. |

**Tests.** `tests/unit/test_slow_link_heartbeats.py`. Its three cases of a delayed message fail without the fix.

| On real processes | Result |
|---|---|
| The find's script, 1 run | 3 turns 6 s after the flag, one new snapshot for each bank, no `bank_unresponsive` |
| The same at 1 Mbit/s with three flags in a row, 1 run | 3 turns after 28 s, three new snapshots each, no `bank_unresponsive` |
| A frozen bank, 3 times | Dead after 2.02, 1.85 and 1.63 s |
| Packets from the leader to a bank dropped, 3 times | Dead after 2.39, 1.91 and 1.93 s |

**Cost.** One more kind of `FollowEvent`, and 2 more requests a second from each needed bank. A bank that can send and not
receive, as behind a TCP proxy that blocks one direction, now counts as alive, so the step and verdict timeouts apply
instead of the 2 s.

**Limits, from the code.** A session closes at 256 queued events, so a snapshot must arrive in about 100 s (70 kbit/s at this
size). A bank's own large upload can still delay its heartbeats. See also `state-read-on-slow-link.md`.

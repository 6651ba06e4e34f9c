# A large ring state could not be read over a slow link

**Found by** a search of the code for the mistake behind `snapshot-livelock-on-slow-link.md`.

**How it showed.** `RingClient.get_state` raised `ClusterUnavailableError` for a state of 890 kB at 1 Mbit/s. By arithmetic it
needs 2.4 Mbit/s. From the code, `status`, a bank's export and the start of its expert training depend on that call, and
turns do not. It was shown with the real client and a stub server, not with the system's programs.

**Cause.** Each try of `GetState` had a deadline of 3 s, whatever the size of the reply.

**Fix.** The reply must begin within 3 s and end within 120 s. The same holds for a page of the ledger, which had the same flaw. Both use
the bulk connection, so that heartbeats do not queue behind them. The server and the protocol are unchanged. A replica whose reply took
over 3 s is asked last for 30 s. Without that, an independent test measured 77 to 97 s for `ledger export` beside one slow follower, against 7 s before.

| Option not taken | Why |
|---|---|
| A longer or growing deadline | The same deadline moves a read away from a frozen replica. |
| A stream of chunks with a stall timeout, as in `Fetch` | It changes the call's type for every client. |
| A second call that checks whether the replica is alive | A replica can answer that one while its `GetState` hangs. |

**Test.** `tests/integration/test_slow_state_read.py`. On real processes, with a state of 365 kB at 300 kbit/s, `status` failed in 2 of 2
runs before, and succeeded in 11.4 and 10.8 s after.

**Cost.** A second connection for commands that read the state. From the code, a replica that freezes in the middle of a reply delays the
read until gRPC's keepalive timeout, 25 s instead of 3 s.

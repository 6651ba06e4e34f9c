# A large ring state cannot be read over a slow link (open)

**Found by** a search of the code for the mistake behind `snapshot-livelock-on-slow-link.md`.

**How it shows.** `RingClient.get_state` raises `ClusterUnavailableError` for a state of 890 kB at 1 Mbit/s. By arithmetic it
needs 2.4 Mbit/s. From the code, `status`, a bank's export and the start of its expert training depend on that call, and
turns do not. It was shown with the real client and a stub server, not with the system's programs.

**Cause.** Each try of `GetState` has a deadline of 3 s, whatever the size of the reply.

**Not fixed.** Neither option was implemented.

| Option | Assessment |
|---|---|
| A longer or growing deadline | The same deadline moves a read away from a frozen replica. |
| A stream of chunks with a stall timeout, as in `Fetch` | The likely fix. It changes the call's type, which the testers' recorders use directly. |

**Test.** `tests/known_issues/test_slow_state_read.py`, expected to fail.

# One bank held a lap for longer than `turn_timeout_seconds`

**Found by** an independent test of the ring's rules. A slow bank's four attempts took 112 s, with a timeout of 90 s.

**Cause.** The wait for the first step, and a minimum for each retry, came on top of the turn's timeout.

**Fix.** Every wait ends when the turn's total is spent, so later retries fail at once. A `turn_timeout_seconds` that does not exceed `first_step_timeout_seconds` is added to it, so that such settings still permit a turn.

**Test.** `tests/unit/replica/test_turn_timeout.py`.

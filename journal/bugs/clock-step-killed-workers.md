# Setting the clock back killed every worker

**Found by** an independent test of the scoring clients, and a review. 15 s after a step of 60 s, both workers were killed, and 12 requests failed.

**Cause.** The heartbeat was uvicorn's `callback_notify`, which waits for `time.time()` to pass its last call.

**Fix.** A timer of the event loop sends it.

**Test.** `test_worker_sends_heartbeats_after_the_wall_clock_is_set_back`.

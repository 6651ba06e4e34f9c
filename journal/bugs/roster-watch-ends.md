# An unexpected exception ended the roster watch silently

**Found by** an independent reading of the code. No real input is known to trigger it; the test injects the exception.

**Cause.** Nothing awaits the tasks of `follow_roster` until the process stops. After any exception but a failed call or an
invalid message, the member would hear of no key rotation from that replica.

**Fix.** The task logs `roster_watch_failed` with the traceback, and retries.

**Test.** `tests/unit/test_roster_watch.py`.

# `replica recover` was dropped in a ring that had been recovered before

**Found by** an independent test of the operator's tools (O8). The ring stayed down until the command was repeated.

**Cause.** A replica with an empty or restored disk first adopted the existing epoch, and entering any epoch deleted the request.

**Fix.** The request stays if the replica is no founder of that epoch, every replica is present, and none has a quorum.
Keeping it always would let a stale request abandon an absent replica. Comparing its time with the epoch's number would compare two clocks.
With a replica absent, `status` still asks for the command again.

**Test.** `test_request_outlasts_the_adoption_of_an_earlier_recovery` in `tests/integration/test_recovery_order.py`.

# Sixteen following scorers at one bank missed a flag

**Found by** an independent test of the scoring clients. With 16 `Scorer.follow` objects, every poll failed with `exceeds max_stream_count = 32`,
and so did `bank export`. The flagged release scored for the 40 s observed.

**Cause.** Each follower and standby held an idle roster stream to every replica, and those counted against the same 32 calls as the polls.

**Fix.** A follower reads the rosters once at its start, about once a minute, and while its connections fail. It also merges the roster that `bank run` stores in the kit.
That needs no change of a replica. A replica also gives `GetModelStatus` stream and request limits of its own, so no other call can block a poll, including the idle streams of 0.5.0's scorers.

**Test.** `test_many_followers_hold_no_stream_and_other_calls_cannot_use_up_their_quota`.

**Cost.** A misbehaving member can hold twice as many calls at a replica. While `bank run` is down, a follower whose polls succeed learns of a replica's new key
after up to 90 s instead of at once. Each read of the rosters takes one TLS handshake with each replica.

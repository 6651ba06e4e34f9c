# A suspension left an idle stream open

Found by the test suite.

**Cause.** Since a renewed bank may be a witness, `Follow` awaits its first message without a membership check, which
had also made the call revocable.

**Fix.** The call registers itself as revocable.

**Test.** `test_suspension_ends_open_streams_on_every_replica_until_it_is_lifted`.

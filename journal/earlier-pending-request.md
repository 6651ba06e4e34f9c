# An earlier, unused request displaces newer keys

Found by an independent test of key rotation. The bank was locked out, and an old copy of its kit became the member.

**Cause.** Requests have no order, and the ledger knows only keys that it held.

**Not fixed, and not tried.** A request would have to name the keys that it supersedes.

**Test.** `test_earlier_unused_request_does_not_displace_newer_keys`.

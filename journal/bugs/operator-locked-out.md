# The only operator was locked out by a restore, or by losing its kit

**Found by** an independent test of backup and restore (`operator-locked-out-after-restore`). The lost kit was
a lead of the same test.

**How it showed.** After a restore from before the operator's renewal, the ledger knew only a key that
`enrol install` had overwritten. Every command was denied until the old certificate expired, in up to 730 days.
Without `kit/`, `member rotate` stopped at "identity.pem does not exist".

**Cause.** An operator's newer certificate needed a command, and a command needed the older key.

**Fix.** From ledger version 4 on, an operator's newer certificate takes effect when it is presented, as a
replica's does. Replaced keys, and suspended and removed operators, stay locked out. `member rotate` writes an
operator's grant from `authority/` alone if `kit/` has no key, and also if the ring denies the operator's own key.

Keeping the previous `identity.pem` was the other option. It covers one renewal only, and not a lost kit.

**Tests.** `test_operator_keeps_its_access_when_the_ledger_lacks_its_rotation` and
`test_only_operator_replaces_its_lost_kit` in `tests/integration/test_authority_copies.py`.

**Cost.** Whoever holds `authority/` can replace an operator's key without an operator's. The root key could
already do so, by signing a generation beyond the old certificate's expiry.

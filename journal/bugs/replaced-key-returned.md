# An earlier request brought replaced keys back

**Found by** an independent test of the operator's tools (`operator-rotate-old-request`).

**How it showed.** With a copy of `authority/` from before a rotation, repeating `member rotate` added a
second record and locked the bank out. Running it with an earlier request made the replaced keys valid again.

**Cause.** Only the file `authority/issued/FINGERPRINT.pem` recorded that a request was used. Another copy
issued a new certificate for the same keys, with a higher generation. The ledger and the roster compared
certificates and generations, never keys. A replica's grant was also written before the command was sent,
so even a refused command left a certificate that every roster would have accepted.

**Fix.** Membership is by key.

- The ring state lists every replaced key. From ledger version 4 on, neither a command nor a renewal can
  name one, and a delayed rotation cannot overtake a later one. Older entries verify under their own rules.
- Any certificate of the current key is valid, and its command counts as applied.
- A roster keeps every certificate of a replica, and ranks a key by its first one. The result does not depend
  on the order of arrival, so a member that took a re-issued certificate corrects itself at the next exchange.
- A refused command writes no grant.

| Option | Result |
|---|---|
| Build a repeated grant from the ledger's certificate, as the find suggested | Needs the ring, so two operators who renew while it is down still issue two certificates. It also ignores a corrected `--address`. |
| Order certificates by a time in the request | Trusts the member's clock, and stored requests have none. |
| Send a list of replaced keys with the roster | Unsigned, so the old key's holder could name the new key. |

**A ledger in which a key has already returned** (K61) still verifies. The key that the return displaced is not
listed as replaced, so a replica that holds it is recorded again when it starts. A replica that runs with the
returned key stays locked out until it is rotated once more, which works while the ring is down. That part has no
fix: no roster can accept that key and also refuse every replaced one.

**Tests.** `tests/unit/test_replaced_keys.py`, `tests/integration/test_authority_copies.py`.

**Cost.** About 70 bytes in each snapshot for each rotation. A roster grows by one certificate for each rotation
of a replica, up to 1,024. A forced recovery that abandons a rotation still forgets it, as before.

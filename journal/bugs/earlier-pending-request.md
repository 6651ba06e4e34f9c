# An earlier, unused request displaced newer keys

**Found by** an independent test of key rotation. The bank was locked out, and an old copy of its kit became the member.

**Cause.** Certificates were ordered by their time of issue, and the ledger knew only keys that it had held. A request
that was signed last therefore won, however old it was.

**Fix.** A request holds the time at which its keys were made, and the authority copies it into the certificate.
Commands, renewals and the roster compare that time first, and the generation only on a tie. Every copy of `authority/`
writes the same time, so none can make old keys newer.

| Option | Result |
|---|---|
| A request names the keys that it supersedes | A member that lost its kit cannot name them, and that is when a thief holds the pending keys. |
| A request names the installed key, which must still be current | Refuses a kit that was restored from an old copy. Two requests before an admission name nothing. |
| A time in the request | Chosen, although [replaced-key-returned.md](replaced-key-returned.md) rejected it for trusting a clock. The list of replaced keys stays, so a wrong clock cannot bring a used key back. |

**Tests.** `test_earlier_unused_request_does_not_displace_newer_keys` (both copies of the authority, kit kept or lost),
`test_earlier_request_with_a_later_certificate_replaces_no_key` (renewal and roster), and the two tests of clocks in
`test_enrolment_outputs.py`.

**Cost.** One field in a request, and one attribute in a certificate's subject. A member that loses its directory is
refused until its clock passes the time of its last request, which was at most a day ahead of the operator's. If the
clock stepped back between an unused request and the loss of the directory, that request still counts as the newer.
Two requests of 0.3.0 hold nothing that orders them.

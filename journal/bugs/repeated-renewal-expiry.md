# A repeated renewal recorded a later expiry than the member had

**Found by** an independent test of renewal and restore (M8).

**How it showed.** A bank renewed, its old certificate expired, and a restore lost the renewal. After the repeated `member rotate`,
`member list` showed an expiry 70 days too late, and `status` gave no warning 20 days before the real one.

**Cause.** An [earlier fix](renewal-stuck-after-expiry.md) issued the certificate again once the old one had expired, although the
member had installed the first and the ring could take it as a command.

**Fix.** The command always carries the request's first certificate. A second is issued only if the ring does not answer, and is stored
beside the first: overwriting it would bring the bug back with one attempt while the ring is down.

**Cost.** One more file in `authority/issued/`. If the member installs the second certificate, and the operator repeats the command before
the member connects, the ledger has the first one's expiry. With the same `--valid-days` that is earlier, so the warning comes early.

**Test.** `test_rotation_repeated_after_expiry_sends_the_installed_certificate` in `tests/unit/test_enrolment_outputs.py`.

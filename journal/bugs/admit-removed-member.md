# `member admit` reported success for a removed member

**Found by** an independent test of the operator's tools (`operator-admit-removed-member`).

**How it showed.** Repeating `member admit` or `member rotate` after `member remove` exited with 0 and wrote a
grant. The member stayed removed.

**Cause.** `plan_command` compared the certificate and ignored the member's status.

**Fix.** It refuses both actions with "was removed for good". There is no cost.

**Tests.** `test_request_of_a_removed_member_is_refused` in `tests/unit/test_replaced_keys.py`, and
`test_admitting_a_removed_member_again_fails` in `tests/integration/test_authority_copies.py`.

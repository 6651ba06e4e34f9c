# Enrolment commands overwrote files, and reused installed keys

**Found by** reading every write of `consortium init`, `enrol` and `member`, after `simulate` was found to
overwrite an authority. Each case was then reproduced in a test.

| How it showed | Cause | Fix |
|---|---|---|
| `consortium init` replaced `root.pem`, grants and `operator.toml`, even as its own `--settings` | It checked only `authority/` and `kit/` | It checks every output first |
| `member rotate` replaced a request stored under the grant's name | No check | Refused |
| A refused `member rotate` of a replica or operator replaced the current grant | The grant was written first | It is written after the answer |
| `enrol install` replaced another member's identity, given stray pending keys | Only `enrol request` checked the name | Both do |
| After an interrupted `enrol install`, the next request had the installed keys, so a rotation revoked nothing | `pending-keys.pem` is deleted last | [Each request has new keys](stolen-pending-keys.md) |

**Tests.** `tests/unit/test_enrolment_outputs.py`, and for the refused command
`tests/integration/test_authority_copies.py`. There is no cost.

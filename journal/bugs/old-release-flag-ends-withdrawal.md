# A flag of an old release ended a withdrawal

Found by an independent test of the core (`core-old-release-flag-ends-withdrawal`). The current release left service too, and the bank's expert with it.

**Cause.** A flag dropped every interim release from the lowest flagged id on. A higher id does not mean descent: a release is built on no other release, and
not on a turn that was rolled back or that ran beside its audit.

**Fix.** From ledger version 6, a flag drops the releases that it names, and those that are built on a flagged turn. The search stops at the first such release,
so a deep flag usually reads one release interval of checkpoints.

**Test.** `tests/unit/protocol/test_flag_properties.py`.

# A repeated flag of a withdrawing bank did nothing

Found by independent tests of the core and of scoring (`core-bank-flag-ignored-during-withdrawal`, `serve-flag-ignored-during-withdrawal`).
A bank was flagged, resumed, trained again and withdrew. A second flag with the same reason printed success and appended nothing, so the release with its turns kept scoring.

**Cause.** `is_in_effect` took `is_removed` on the bank's turns for "no longer scores". A withdrawal sets it while the interim releases still score.

**Fix.** The flag is in effect only if no interim release is built on one of the bank's turns. This is no rule of the fold, so it applies as soon as the leader is upgraded.

**Test.** `tests/unit/protocol/test_flag_properties.py`, which also runs random sequences of flags, withdrawals, resumptions and recoveries against a model.

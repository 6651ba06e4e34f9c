# An old backup was still ignored

Found by an independent test of the fixes to the bank's stored files. 3 of 5 restored banks trained from the seed.

**Cause.** Older versions were listed only if the first page lacked the bank's settled turn. A state that retains a
release or flagged checkpoints makes that page longer.

**Fix.** They are listed whenever the page has a continuation.

**Test.** `test_old_version_is_used_if_the_first_page_holds_the_settled_turn`.

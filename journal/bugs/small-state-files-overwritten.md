# --output replaced three state files

Found by an independent test of the output guards.

**Cause.** Their names were not listed.

**Fix.** They are.

**Test.** `test_small_state_file_is_not_replaced`.

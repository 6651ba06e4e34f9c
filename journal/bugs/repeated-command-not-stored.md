# A repeated command was not stored

Found by an independent test of recovery. A restore then undid an acknowledged flag unnoticed.

**Cause.** Only the last 64 entries were searched.

**Fix.** The range doubles until the command is found.

**Test.** `test_command_that_was_applied_long_ago_is_stored`.

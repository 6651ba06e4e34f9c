# A scoring command overwrote a newer local model

Found by an independent test of data replacement (`bank-predict-overwrites-local-model`).

**Cause.** The command checked for a stored model, trained one, and replaced the file unconditionally. `bank restore` had the
same check before its write.

**Fix.** Both store a model only if no intact one exists, under a lock that the bank's own write takes too. A hard link
would not replace a damaged file.

**Test.** `test_scoring_command_keeps_a_local_model_that_the_bank_stored_meanwhile`.

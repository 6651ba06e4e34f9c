# An unused confirmation never expired

Found by an independent test of data replacement (`bank-stale-confirmation`). A file of 6,000 rows, confirmed against 8,000,
later replaced one of 32,000.

**Cause.** A confirmation was deleted only when its own content was accepted.

**Fix.** Accepting any other file deletes it, before the commit, so that a crash cannot leave it beside the new rows.

**Test.** `test_unused_confirmation_ends_when_another_file_is_accepted`.

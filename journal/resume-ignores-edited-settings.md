# A resume ignored an edited `RUN/settings.toml`

**Found by** an independent test of `simulate` (R8). A lower epsilon was accepted, and not used.

**Cause.** The file was compared with its stored copy, which was the same file.

**Fix.** A run stores the digest of its settings; one of 0.3.0 does so at its next resume. Comparing each value with the charter missed a removed key.

**Test.** `test_edited_copy_of_the_settings_is_refused`.

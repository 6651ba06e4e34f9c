# A resume ignored an edited `RUN/settings.toml`

**Found by** an independent test of `simulate` (R8). A lower epsilon was accepted, and not used.

**Cause.** The file was compared with its stored copy, which was the same file.

**Fix.** A run stores the digest of its settings. Comparing each value with the charter missed a removed key.

**Runs of 0.3.0** have no digest. Taking one at the first resume fixed an edited copy for good, and refused the original file. They now accept a file that agrees
with the charter and has every key seen so far. A key that was deleted before the first resume cannot be noticed: the only record was the edited file,
and the charter does not say whether a value was a default, which depends on the data and the release. The charter's value stays in force.

**Test.** `test_edited_copy_of_the_settings_is_refused`.

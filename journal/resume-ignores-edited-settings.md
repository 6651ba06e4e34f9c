# A resume ignored an edited `RUN/settings.toml`

**Found by** an independent test of `simulate` (R8). A lower epsilon was accepted, and not used.

**Cause.** The file was compared with its stored copy, which was the same file.

**Fix.** In that case each of its values is compared with the charter.

**Test.** `test_edited_copy_of_the_settings_is_refused`.

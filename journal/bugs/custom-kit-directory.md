# Enrolment ignored a custom `kit_directory`

**Found by** reading the code in an independent test of the operator's tools.

**How it showed.** With a moved kit, a rotation reported success and put the new keys into a new `kit/`. The configuration still
loaded the replaced keys, which locks the member out.

**Cause.** `enrol request` and `enrol install` always used `kit/`.

**Fix.** Both read `kit_directory` from the role's configuration file, if the member's directory has one.

**Cost.** That file must be valid. A file with another name or location, given to other commands as `--config`, is not found.

**Test.** `tests/unit/test_custom_kit_directory.py`.

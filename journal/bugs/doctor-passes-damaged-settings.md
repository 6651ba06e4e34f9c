# `doctor` passed a replica with a damaged `settings.json`

**Found by** an independent test of `doctor` (O18). The replica could not start, and a bank's `doctor` said `schema_mismatch`.

**Cause and fix.** Only a bank's data check read the file. Both roles now report `kit_invalid`.

**Test.** `test_doctor_names_the_column_that_the_file_lacks`.

# A misread file kept its local model after the upgrade

Found by an independent test of upgrades. 0.3.0 read a float32 missing value as a number. After the fix of that, the same
model ID gave a PR-AUC of 0.29 instead of 0.77.

**Cause.** The key of the local model and the profile covered the file and its options, but not how they are read.

**Fix.** It includes `READING_VERSION`. The cache's digest of the reading code would also work, but would change every
bank's model ID in each release. The backbone keeps what it learned from the misread values until the next lap, and the
bank's expert until it is replaced.

**Test.** `test_new_reading_version_outdates_the_profile_and_the_local_model`.

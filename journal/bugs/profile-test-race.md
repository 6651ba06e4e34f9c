# The test of a restored profile failed now and then

Found by a run of the process tests on a loaded machine. `test_backup_restores_the_profile[3]` found a profile where it had removed every source of one.
Cases 2 and 3 had also failed in CI before, and case 1 never.

**Cause.** By reading, it is in the test. It moved the files of a running bank. When the previous case put them back, the bank loaded its rows again, and wrote its profile and local model during the next case.

**Fix.** The bank is stopped while the test moves its files. The assertions are unchanged.

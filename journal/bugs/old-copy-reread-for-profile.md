# An upgraded bank refused a corrected file with its old copy's error

Found by an independent test of upgrades (`upgrade-old-copy-blocks-start`). `bank run` and `confirm-data` exited with 1.

**Cause.** To complete a profile of 0.3.0, the bank read its accepted copy, which the stricter reader refused. This
undid [bank-old-copy-blocks-start](bank-old-copy-blocks-start.md), whose test stored a new profile.

**Fix.** That read is deleted. The new file completes the profile
([released-profile-emptied-column](released-profile-emptied-column.md)).

**Test.** `test_released_profile_without_a_valid_copy_holds_only_an_emptied_column` in
`tests/unit/test_data_combined_defects.py`.

# A restored bank compared its file with an obsolete one

**Found by** an independent test of backup and restore. A bank corrected a file in cents after its last turn. After a restore it
refused to start with the corrected file, and loaded the one in cents without a confirmation.

**Cause.** A backup held only the profiles of turns.

**Fix.** It also holds the summary of the accepted file, as a profile with attempt id 0 and its digest in the name. The manifest is
unchanged, and the time of acceptance orders the summaries, so the order of restores has no effect. Earlier backups lack it.

**Test.** `test_restored_bank_compares_its_file_with_one_accepted_after_its_last_turn`.

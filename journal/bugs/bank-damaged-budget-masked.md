# An assumed-spent entry hid a damaged budget file

Found by an independent test of the fixes to the bank's stored files. After one flipped bit, 9,000 rows trained a second
expert.

**Cause.** An entry without a base covered every earlier generation, although it holds only the rows that were then on
file.

**Fix.** It lists the entries that were intact, and counts only while they are. One of 0.3.0 counts only while no file
is damaged; it cannot show a deleted one.

**Test.** `test_assumed_spent_entry_does_not_cover_a_later_loss`.

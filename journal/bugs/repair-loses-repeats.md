# A repair lost the rows that later files repeat

**Found by** the row store's stateful test (seeds 3335 and 4824).

**How it showed.** A second file repeated the rows of a first. The first batch was damaged, a third file stored those rows again, and the first was repaired.
A reversal of the second file was then undone. Withdrawing the other two files lost 195 of the 200 rows that the second repeated.

**Cause.** The repair adopted the version ids of the third file, so the second file's repeats had no source.

**Fix.** A repair takes version ids only from earlier batches, as the first import did.

**Test.** `test_repair_keeps_the_repeats_of_rows_that_were_stored_again_during_the_damage`.

# An old disk covered its lost record with its old rows

Found by an independent test of the privacy budget (`bank-old-disk-double-spend`). On an old disk with a held or absent
data file, 8,000 rows trained a second expert.

**Cause.** The entry that replaces a lost record was made from the accepted copy. That copy is as old as the record, so
it lacks exactly the rows of the lost submission.

**Fix.** While the record is incomplete, the bank writes no entry and trains no expert until it has accepted the present
content of the configured file.

**Test.** `test_rows_of_a_file_that_is_absent_at_the_start_stay_spent`.

The find's script waits for the wrong covering entry before it returns the file, so it now times out. With that wait moved
after the return, both the held and the absent case cover the second file's rows and train no third generation.

**Cost.** Such a bank logs `idle_training_failed` once a minute while its file is held. Its accepted expert stays.

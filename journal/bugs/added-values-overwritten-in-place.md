# Values of an added column were overwritten in place

**Found by** an independent test of the row store, on the unchanged commands, and the list of known issues. An older file replaced 20 of 20 corrected values.
`withdraw-batch` left a file's values behind. Restoring an older backup first lost all 3,000.

**Cause.** Each import wrote its values into the earlier batches, which kept no record of their source.

**Fix.** The values stay in the batch that brought them, and are resolved in the batches' order at each load. Of two readings of one file, a restore keeps the
one with more columns, and then the later. See [row-history.md](../row-history.md).

**Tests.** `test_newer_file_decides_an_added_value_when_files_are_read_again`, `test_withdrawal_restores_the_added_values_that_its_file_replaced`,
`test_added_values_survive_any_order_of_restores`.

**Cost.** A backfill stores its rows once more. After a return to 0.5.0, that release reads only the values of a row's first file.

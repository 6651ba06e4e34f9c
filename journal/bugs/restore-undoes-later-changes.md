# A restore undid a withdrawal or a corrected reading

**Found by** an independent test of the row store, on the unchanged commands. 500 withdrawn rows came back, 400 rows of a later file were lost, and a wrong
reading replaced 80 of 80 chargebacks.

**Cause.** Of two imports of one file the older was kept, whatever had happened to the newer. Of two readings, the one with the options of `[input]` was kept.

**Fix.** A restore is a union. A withdrawal on either side holds, the later reading wins, and the later batches are decided again with the dropped ones as the
source of their repeats. See [row-history.md](../row-history.md).

**Tests.** `test_withdrawal_covers_the_other_import_of_its_file_and_no_later_file`, `test_restore_keeps_the_later_reading_of_a_file`.

**Cost.** A restore that merges two histories decides each batch after their first difference again.

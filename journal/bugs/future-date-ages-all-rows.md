# One mistyped year made every unlabelled row legitimate

**Found by** an independent test of the row store, on the unchanged commands. A file of one row aged 5,000 pending rows, and neither correcting nor deleting it
helped.

**Cause.** Outliers were judged within one file, and the clock was the maximum over all batches.

**Fix.** Each commit derives the clock from the current rows, without future dates and without up to 100 rows after a long gap. See
[row-history.md](../row-history.md).

**Tests.** `test_file_with_a_mistyped_year_ages_no_row`, `test_only_current_rows_age_the_others`.

**Cost.** One more pass over the index at each commit. A store of 0.5.0 gets its new clock when the bank starts.

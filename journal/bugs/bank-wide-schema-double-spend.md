# A fingerprint kept only the columns that get recomputed

Found by an independent test of the privacy budget (`bank-wide-schema-double-spend`). Refitting 16 embedding columns of 46
gave all 6,000 rows a second budget.

**Cause.** A fingerprint held the 16 columns with most distinct values, which are the derived ones.

**Fix.** It holds every column, and subsets are drawn within groups of 16. At its first start, a bank extends stored
fingerprints from the spent rows that are still in its file. Rows that have left the file keep 16 columns.

The first version compared each group by itself. A last group of 4 categories then counted as identifying rows, and
unrelated rows matched (`test_unrelated_rows_of_any_distribution_do_not_match`). Whether a subset identifies rows is now
judged against all columns.

**Tests.** `test_columns_with_few_values_identify_rows_after_16_others_are_recomputed` and
`test_stored_fingerprints_of_16_columns_are_extended_from_the_data_file`.

**Cost.** 2 bytes for each column of each spent row, instead of at most 32 a row. The comparison runs once for each group.

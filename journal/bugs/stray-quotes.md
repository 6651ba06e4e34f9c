# Two stray quotes merged the rows between them

Found by an independent test of input files (`data-unescaped-quote-merges-rows`): 1,510 scores for 2,000 rows.

**Cause.** The file is valid CSV with one field of 491 lines.

**Fix.** A field whose lines each have the header's field count is refused until `quoting` says which is meant.

**Test.** `test_two_stray_quotes_do_not_merge_the_rows_between_them` and `test_field_of_several_lines_is_one_field` in
`tests/unit/test_data_whole_rows.py`.

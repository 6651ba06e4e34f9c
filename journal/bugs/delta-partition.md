# A Delta partition was read with its removed files

Found by an independent test of input files (`data-delta-partition-reads-removed-rows`): 4,000 rows for 2,000.

**Cause.** `_delta_log` was looked for in the given directory only.

**Fix.** It is also looked for in each subdirectory, and in each parent that `key=value` names lead to. So is the
metadata of Hudi and Iceberg.

**Test.** `test_partition_of_a_versioned_table_is_refused` in `tests/unit/test_data_whole_rows.py`.

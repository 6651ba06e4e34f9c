# A Parquet file named `*.tmp` was imported

**Found by** an independent test of the row store.

**How it showed.** A running bank imported a draft beside its Parquet files, which reversed 20 fraud labels.

**Cause.** `list_tables` returned a directory of Parquet files whole, before it left out the suffixes of incomplete files.

**Fix.** `list_visible_files`, which every listing uses, leaves them out, and directories with those suffixes too. `list_input_files` no longer opens the files, so a dangling link fails only itself.

**Cost.** None.

**Test.** `test_incomplete_parquet_file_is_not_listed` and `test_dangling_link_does_not_hide_other_files` in `tests/unit/data/test_label_sources.py`.

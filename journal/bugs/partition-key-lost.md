# A label in a directory name was dropped or not found

**Found by** an independent test of input files, in two finds.

**How it showed.** Rows in `is_fraud=1/` were imported as unlabelled if the parts were CSV, lay beside another file, or were named as partitions. `labels_path` refused such a directory.

**Cause.** Only a whole Parquet directory had partition keys, and only those below its root. Each caller had to know when to keep the parts together.

**Fix.** `open_table` gives any file or directory the keys above it that are read. `compute_input_digest` includes them, since equal bytes in two partitions are two contents.

**Cost.** CSV parts are imported one by one, so a large part that is all fraud is held.

**Test.** `test_label_in_a_directory_name_is_read` in `tests/unit/data/test_label_sources.py`.

# A path that is not UTF-8 gave a traceback

**Found by** an independent test of the operator's tools (D1, R5).

**Cause.** Neither TOML nor a polars literal can hold such a name. Nothing was lost or misread.

**Fix.** `save_config` and the reader of Parquet partitions raise an error that names the path.

**Test.** `tests/unit/test_undecodable_path_errors.py`.

An independent test of the fix found [percent-encoded names](percent-encoded-partition.md) that it missed.

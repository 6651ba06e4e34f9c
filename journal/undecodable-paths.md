# A path that is not UTF-8 gave a traceback

**Found by** an independent test of the operator's tools (D1, R5).

**Cause.** Neither TOML nor a polars literal can hold such a name. Nothing was lost or misread.

**Fix.** `save_config` and the reader of Parquet partitions raise an error that names the path.

**Test.** `tests/unit/test_undecodable_path_errors.py`.

**Open.** An independent test of the fix found that percent-encoded Latin-1, as in `city=M%FCnster`, becomes a replacement character, so such
levels merge. No fix was tried. `test_percent_encoded_latin_1_partitions_stay_apart_or_are_refused` shows it.

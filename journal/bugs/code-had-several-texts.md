# A Parquet UUID and the same UUID from Python were two codes

**Found by** an independent test of input files.

**How it showed.** Most of 400 scores differed between `predict` and `Scorer.score_rows`, without a warning. Timestamps and decimals had the same defect.

**Cause.** The Parquet reader dropped the UUID type, and each source printed its own text, which was hashed.

**Fix.** Schema version 5 hashes [one text](../one-text-for-a-value.md) for each value.

**Cost.** A new schema version, which 0.5.0 cannot read. A consortium keeps its version, and so the defect for such columns: its models were trained on those hashes.

**Test.** `test_code_has_one_text_in_every_format` and `test_version_4_keeps_the_text_that_its_models_hashed` in `tests/unit/data/test_canonical_text.py`.

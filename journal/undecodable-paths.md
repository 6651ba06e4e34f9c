# A path that is not UTF-8 gives a traceback

**Found by** an independent test of the operator's tools (D1, R5).

**Cause.** Neither TOML nor a polars literal can hold such a name. **Open;** no fix was tried. Nothing is lost or misread.

**Test.** `tests/known_issues/test_undecodable_paths.py`.

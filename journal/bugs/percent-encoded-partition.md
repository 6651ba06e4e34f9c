# The partitions `city=M%FCnster` and `city=M%F6nster` were one level

**Found by** an independent test of the fix for [paths that are not UTF-8](undecodable-paths.md). `schema infer` exited with 0.

**Cause.** `unquote` replaces invalid bytes, and only the encoded name was checked.

**Fix.** The decoded name is checked, so such a directory is refused, even if the schema does not use its column.

**Rejected.** Decoding as Latin-1 would be a guess among legacy encodings.

**Test.** `tests/unit/test_undecodable_path_errors.py`.

# A failed volume was reported as a foreign `archive-id`

**Found by** an independent test of the operator's tools (`archive-io-error-called-foreign-id`).

**How it showed.** While a directory target returned EIO, `status` and `verify-archives` advised deleting its intact `archive-id`.

**Cause.** `DirectoryBackend.read` returned empty content for EIO, so that a write would repair a bad sector in an object.

**Fix.** It raises `UnreadableBlobError`, which only the read of an object treats as damage.

**Test.** `test_io_error_is_damage_only_for_an_object` in `tests/unit/archive/test_archive_set.py`.

**Cost.** None.

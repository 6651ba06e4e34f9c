# Some errors of the S3 library stopped a replica or looked like a timeout

**Found by** a review of the code (`review-s3-unconverted-errors`).

**How it showed.** An access key that ended in a newline gave `no answer within 15 s`. `AWS_CONDITIONAL_PUT=disabled` ended `replica run` with
`NotImplementedError`. A `root_certificate_path` that was not PEM gave a traceback.

**Cause.** `BucketBackend` converted two exception classes, and none in its constructor. The library's panic is a `BaseException`, for which
`run_in_daemon_thread` never completed its future.

**Fix.** Every error of the library becomes an `ArchiveError`, or a `ConfigError` when the bucket is opened. Credentials are stripped, and
refused if they have a control character. The thread passes on any exception.

**Test.** The last four in `tests/unit/archive/test_archive_set.py`, from `test_bucket_works_with_unusual_variables` on.

**Cost.** A replica with a control character inside a credential no longer starts.

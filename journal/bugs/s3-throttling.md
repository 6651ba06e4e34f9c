# Brief S3 throttling failed a backup or `verify-archives`

**Found by** a review of the archives, with a bucket that answers `503 SlowDown` (`review-s3-throttling`).

**Symptom.** After one second of throttling, an intact bucket was reported as `FAILED`, and a backup omitted its segments.

**Cause.** The library's two retries last about 0.3 s, and a command does not ask a failed target again.

**Fix.** `BucketBackend` retries the statuses 429 and 503 for 30 s, with a random exponential backoff. More retries in the library were rejected, because they also apply to a refused connection, and would delay every report of a store that is down.

**Tests.** `test_verification_outlasts_four_throttled_requests` and `test_request_fails_once_throttling_outlasts_its_timeout`.

**Cost.** A store that answers only 503 is reported after 15 s by a probe, or 30 s by another call.

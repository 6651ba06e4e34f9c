# A bank's job logged plain text to standard output

**Found by** an independent test of the bank's files (O25), with a damaged file in `privacy-budget/`.

**Cause.** A job server that is spawned instead of forked had structlog's defaults.

**Fix.** The server configures logging, as the process `bank-job`.

**Test.** `test_job_logs_json_to_standard_error` in `tests/unit/test_bank_background.py`.

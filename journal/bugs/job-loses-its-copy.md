# Frequent replacements kept a bank from storing a local model

**Found by** an independent test of replaced data files (E10).

**How it showed.** A file of 500,000 rows was replaced 10 times in 300 s on a busy machine. Every job failed with "no such file".

**Cause.** A replacement deletes the previous copy. A job named its copy when it was queued, and read it again after the training.

**Fix.** Both kinds of job choose the copy when they start, and read it before they train. A replacement during those reads still repeats the job.
Keeping a copy until its jobs end was the other option, but it would keep rows that a bank has removed.

**Tests.** `test_bank_job_copies.py`.

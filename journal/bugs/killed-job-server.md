# A killed job server ended its bank

**Found by** an independent test of the bank, as a lead.

**Symptom.** After the job server was killed, the bank exited at its next job.

**Cause.** The closed pipe raised a `RuntimeError`, which nothing handled.

**Fix.** The job fails and is retried like any other, and the next job starts a server in a new interpreter.

**Test.** `test_bank_background.py::test_killed_job_server_is_replaced`.

**Cost.** The new server shares no memory with its bank.

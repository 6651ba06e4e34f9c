# A replica that started on a full disk exited

**Found by** an independent test of the ledger with real full file systems (`ledger-start-on-full-disk`), in 2 of 2 runs.

**Symptom.** It exited with `disk I/O error`, or died of SIGBUS without a message. `status` showed `no answer`.

**Cause.** SQLite creates and maps `ledger.sqlite-shm` when it opens the ledger, before the replica serves anything.

**Fix.** With under 128 KiB free, the replica waits before it opens the ledger. A small server meanwhile answers
`GetStatus` with the cause, and every other call with `UNAVAILABLE`. It cannot check membership, so any certificate of the
consortium can read that one sentence. Opening SQLite in exclusive mode needs no such file, but would lock backups out.

**Test.** `test_start_on_full_disk.py`, with a simulated disk.

**Cost.** None. A disk that fills between the check and the open still ends the process, and its restart then waits.

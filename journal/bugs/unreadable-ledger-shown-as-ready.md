# A replica that could not read its ledger stayed ready

**Found by** reading the code in an independent test of the core (L10), then shown on real processes with a preloaded `pread64`.

**How it showed.** In a paused ring, every read of one follower's `ledger.sqlite` failed with `ESTALE` for 24 s. It logged
`ledger_scrub_failed` twice, and all three replicas were ready.

**Wrong guess.** The lead named `EIO`. SQLite 3.40 reports that as a malformed database, so the replica closed its ledger as for corruption.
With the whole file unreadable it then exited with `disk I/O error`, and no longer answered `status`.

**Cause.** The background verification only logged an error that was not corruption.

**Fix.** The status shows that error, as it does a write error, until a whole pass succeeds. The ledger stays open and the file is not cut,
since its entries may be intact.

**Cost.** After a single failed read, the replica shows as not ready for 10 s and one pass.

**Test.** `tests/integration/test_unreadable_ledger.py`.
Its first version failed in 7 of 192 runs under load. It failed every read of entry 0, and so also the check of a witness that was still at
that entry, which rightly closes the ledger. It now fails only the verification's batch.

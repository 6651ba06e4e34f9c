# A stopped bank scored with a release that it had seen flagged

**Found by** an independent test of the bank's commands, as a lead (S8, L15).

**How it showed.** The only replica had an old disk, and no bank process ran. `bank export` wrote the flagged release.

**Cause.** Only `bank run` compared the ledger with `witness.txt`.

**Fix.** The scoring commands do so too, and fail unless a forced recovery explains the difference. It costs one read of an entry.

**Test.** `test_stopped_bank_exports_nothing_from_a_ledger_that_lacks_its_newest_entry` in `tests/integration/test_simulate_resume.py`.

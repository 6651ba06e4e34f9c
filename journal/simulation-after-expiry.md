# A simulation hung once its certificates had expired

**Found by** an independent test of the operator's tools (R8).

**How it showed.** Resumed after 731 days, `simulate` printed nothing more until it was killed after 100 s.

**Cause.** Nothing renewed a run's certificates, so every TLS handshake failed.

**Fix.** Each start renews the expired kits with the run's own authority, and the ledger records each renewal when its member connects.
If they expire while it runs, the command ends and says to repeat it. A longer validity was the other option, but would not help
the runs that exist.

**Cost.** Each start reads every kit once more.

**Test.** `tests/integration/test_simulate_expiry.py`.

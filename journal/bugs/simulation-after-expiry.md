# A simulation hung once its certificates had expired

**Found by** an independent test of the operator's tools (R8).

**How it showed.** Resumed after 731 days, `simulate` printed nothing more until it was killed after 100 s.

**Cause.** Nothing renewed a run's certificates, so every TLS handshake failed.

**Fix.** The command fails and names the cause.

Renewing the kits at each start was tried and undone. In an independent test, one start with a clock 731 days ahead replaced every kit
with one that was not valid yet, and the run never resumed.

**Test.** `tests/integration/test_simulate_expiry.py`.

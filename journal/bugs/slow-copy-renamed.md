# A slowly copied delta was renamed as corrupt

**Found by** an independent test of the remedy for lost deltas (O11).

**How it showed.** `tar x` into a running replica took over 5 s. The intact bytes ended in `DIGEST.corrupt`, and the delta stayed lost.

**Cause.** The search for lost objects read the partial file, and renamed it while the writer had it open.

**Fix.** That search also hashes the renamed file of a lost object, and stores it if the digest matches. A minimum age before a
rename would fail for a copy that pauses for longer.

**Cost.** While an object is lost, its damaged file is hashed every 5 s. Its content is never used.

**Test.** `tests/integration/test_lost_expert_procedures.py`.

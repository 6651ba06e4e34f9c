# Targets that refused writes could not serve a slow read

**Found by** an independent test of the archives (`archive-write-errors-abort-reads`).

**How it showed.** Both targets were full, and a download took 10 s. After a flag of an archived turn, no turn was accepted in 150 s, although the
targets served the four deltas 266 times.

**Cause.** `ArchiveSet.fetch` cancelled its downloads once every connection had an error, and each repeated upload set one.

**Fix.** A connection records whether a probe or a read failed, and `fetch` looks only at that. A failed write still keeps the target
from counting as a copy.

**Test.** `test_slow_fetch_outlasts_failed_writes` in `tests/unit/archive/test_archive_set.py`.

**Cost.** None.

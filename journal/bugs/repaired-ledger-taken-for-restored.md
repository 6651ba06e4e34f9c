# A repaired ledger waited for an operator as if it were restored

**Found by** reading the code in an independent test of the operator's tools (L10).

**How it showed.** A replica missed a forced recovery that abandoned some of its entries, and repaired `ledger.sqlite` before it
returned. It reported a fork and waited. Without the repair it archives its ledger and rejoins.

**Cause.** A [restored ledger](abandoned-backup-stops-majority.md) is never archived without an operator, and a repair wrote the same marker as a restore.

**Fix.** A repair writes `repaired` into the marker, unless a restore has left it. Only an empty marker prevents the archiving.

**Cost.** An earlier release's repair left an empty marker, which still counts as a restore.

**Test.** `tests/integration/test_repair_after_recovery.py`.

# A returning replica deleted a delta of its abandoned ledger

Found by an independent test of recovery. The documented return to that ledger then stalled.

**Cause.** The new epoch refused a candidate that the abandoned ledger had accepted, so its delta was garbage.

**Fix.** A replica deletes no garbage while it has an abandoned ledger. Refused candidates use disk space meanwhile.

**Test.** `test_refused_delta_stays_beside_an_abandoned_ledger`.

# Renewed replicas cannot start an empty ledger

Found by an independent test of recovery. No leader was elected in 90 s.

**Cause.** Only a founding certificate may sign the first entry.

**Not fixed, and not tried.** The entry would have to carry the renewal.

**Test.** `test_replica_with_a_renewed_certificate_may_lead_an_empty_ledger`.

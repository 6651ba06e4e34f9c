# Renewed replicas could not start an empty ledger

**Found by** an independent test of recovery. After every replica's renewal, `recover --allow-empty` elected no leader
in 90 s.

**Cause.** Only a certificate of the charter could sign the first entry, and a renewal could only be a later one.

**Fix.** `run_started` may hold `leader_certificate`, which is validated and applied as a renewal before the entry's
signature is checked. The other replicas' renewals follow as usual, so all their founding keys are listed as replaced
again. Putting the new certificate into the charter was the other option, but every replica's kit has its own copy of that.

**Tests.** `test_renewed_replicas_start_an_empty_ledger` with 1 and 3 real replicas, and the two tests of the first entry
in `test_replaced_keys.py`.

**Cost.** One optional field in ledger version 4. The empty ledger still lacks the banks' rotations, which the operator
repeats, as after any forced recovery.

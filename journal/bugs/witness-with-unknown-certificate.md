# A renewed bank could not expose an old disk

**Found by** an independent test of the operator's procedures (`operator-renewed-bank-is-no-witness`), in 2 of 2 runs.

**Symptom.** A single replica started on a copy from before the banks' renewals. It served 25 of 78 entries and a
flagged release, although every bank had seen the rest and kept connecting.

**Cause.** `Follow` checked membership in the replica's own, old ledger before it read the bank's entry.

**Fix.** The entry of any bank certificate under the root is recorded first, since a replica's signature is what proves
it. Membership is checked before anything is sent, and before "I have seen nothing" counts as a report.

**Test.** `test_recovery_procedures.py::test_bank_with_a_certificate_that_the_old_disk_lacks_exposes_it`.

**Cost.** A locked-out bank can make a replica read one hello of up to 2 MiB for each call, within a bank's usual limits
of streams, requests and processor time.

# A returning replica's abandoned entries stopped the others

**Found by** an independent test of the operator's procedures (`operator-returning-replica-stops-ring`), in 2 of 2 runs.

**Symptom.** After a forced recovery, the absent replica returned with a longer ledger and an etcd member that could not
start. The two healthy replicas closed their ledgers for as long as it ran. In a second mode, it rewound inside the next
recovery, lost its place among the founders, and that recovery did not resume the ring.

**Cause.** It adopted the epoch first, and compared its ledger only once its member had joined. Meanwhile it reported
the abandoned length in the new epoch, which its peers take as evidence of lost entries.

**Fix.** It compares its ledger with the peer's before it adopts the epoch. If they differ, it stores the epoch, archives
the ledger and starts again, without ever reporting that length. Ignoring the length of a peer whose last entry is from
an earlier epoch would be wrong: until the first entry of an epoch, that length keeps an empty replica from leading.

**Test.** `test_recovery_order.py::test_returning_replica_rewinds_before_its_member_starts`.

**Cost.** One more read from a peer. A restored ledger that differs and is longer still stops the ring until the
operator chooses.

# A backup test assumed that a paused ring appends nothing

**Found by** a CI run beside other load.

**How it showed.** The backup of a replica that had just been stopped failed with `this replica lacks entry 66 of the ring`.

**Cause.** The backup was right. A pause does not stop the review of experts, and entry 66 opened one 0.3 s after the replica's last entry.

**Fix.** This test, and two recovery tests with the same assumption, first wait until every expert is decided and every replica has that entry.
Their faults and assertions are unchanged.

**Test.** `test_ring_is_intact_after_a_restore_and_the_loss_of_every_disk` in `tests/integration/test_backup_procedure.py`.

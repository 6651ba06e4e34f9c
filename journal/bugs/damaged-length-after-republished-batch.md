# A damaged length stopped the ring after a republished batch

**Found by** a review of [the repair of a damaged length](damaged-length-after-power-loss.md), then shown with real etcd members.

**How it showed.** After a power loss, all three replicas waited for entry 5 of a ledger of 5 entries.

**Cause.** The repair accepted only a revision with one entry. Entries that etcd receives again, as after a forced recovery, come in batches.

**Fix.** It takes the last entry of a batch, if every key of that revision is an entry with a valid checksum.

Wrong guess: that the quota can delete the last append too. It always keeps the last entry, and that case passed before the fix.

**Test.** `test_raised_length_is_repaired_after_a_republished_batch`.

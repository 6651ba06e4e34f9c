# A damaged length that a snapshot had spread stopped the ring

**Found by** the test of [an earlier fix](leadership-leads.md), with real etcd members. A bit of `head/length` flipped during a power
loss, and a member that was far behind copied that database. Every replica then waited for an entry that never existed.

**Cause.** The copy made the damaged length a majority's, and nothing but `replica recover` could lower a length.

**Fix.** An append writes its entry and the length at one etcd revision. If a replica cannot read the entries up to a confirmed length,
and its member's entries end elsewhere, it asks each member for all keys at the length's revision. If a majority names the same single
entry with a valid checksum, and no member differs, it writes that entry and its length again, unless the revision has changed. No
leader can have appended at the damaged length, since a claim first copies every entry below it.

| Option not taken | Why |
|---|---|
| Lower the length to the last entry key | It drops an entry whose key is the damaged part. Such a key keeps its revision, and so prevents the repair. |
| Hold the absent member back | It changes admission, on which the loss bound rests. |
| Compare the damaged value in the repair | An intact member would skip the write, and its revisions would then differ. |

**Tests.** In `test_etcd_head_damage.py`: `test_ring_resumes_after_a_power_loss_raised_the_length_of_the_snapshot_source`, and
`test_length_is_not_lowered_if_the_key_of_the_last_entry_is_damaged`.

**Cost.** One more read of etcd after a failed copy of entries.
[A later fix](damaged-length-after-republished-batch.md) covers a batch of republished entries.

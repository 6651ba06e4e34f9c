# An etcd member with an old log votes without admission

**Found by** a review of [the no-loss argument](../acknowledged-entries.md#what-the-argument-leaves-out) (K6), then shown with real etcd
members and ledger-only replicas. **Fixed** by [new member ids](../member-ids.md), except for a restored memory. All three cases broke L1 with one old disk of three.

**How it showed.** C is cut off, and A and B commit entry 2, which no bank sees. B gets its earlier state, A is cut off, and C reaches B again.
C then answers a linearizable read with 2 entries of 3, in 11 of 11 runs of each case.

| How B gets its earlier state | Control, which waits for A and loses nothing |
|---|---|
| Two machines: B is cut off and replaced at its addresses, and the old machine returns without a restart. | The old machine's replica restarts. |
| A snapshot with memory. It is emulated as the case above with the replacement killed; no memory was restored. | The same. |
| `etcd/` is swapped between etcd's exit on a full disk and the replica's read of the log's end. B's `ledger.sqlite` was too full for the entry. | The swap follows that read. |

**Cause.** Admission happens at a member's start. The first two cases have no start, and the third compares the old log with itself.
From the code, a swap at any time before that exit, or before the restart for a changed certificate, passes too; neither was run.

| Option | Assessment |
|---|---|
| Admit a member after a full disk like any other | Tried. The third case passes, but with one replica down the ring no longer resumes once there is space, which breaks L9 and `test_member_that_exits_on_a_full_disk_resumes_only_with_the_same_log`. |
| Compare the inode of `etcd/` | Not built. A copy over the existing files keeps it. |
| A new etcd member id at each join | Built later. It shuts out the second machine, and needs a reconfiguration that is correct with old disks. |
| Detect a restored process | It has the same bytes as one that was paused, and L9 requires that one to resume without the absent replica. |

**Failed attempts at the test.** In 2 of the first 6 runs, C waited instead. The tests now first wait until C has no Raft leader, since a
leader remembers B's position, and the third until B no longer counts A as present.

**Tests.** `tests/integration/test_unadmitted_old_log.py`.

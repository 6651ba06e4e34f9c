# The checker reported a checkpoint that only one replica had synced

**How it showed.** One run of `test_random_faults_break_no_promise[3-1-local]` failed with `checkpoint 148 was accepted when 1 replicas had synced it`.
Its history was lost, and 6 further runs passed.

**The product.** A receipt is signed in one place, after `store_object`. That returns only after its own `put` has synced the file and the directory, or for a
file that an earlier `put` or the sync at the replica's start made durable. Fetched, uploaded, compressed and release objects all take that path. No way to sign earlier was found.

**The checker** joined a record of each rename with a later sync of the directory, and that had three faults:

| Fault | Evidence |
|---|---|
| The rename was recorded after it returned. A replica that was killed in between synced the directory at its next start and rightly signed, but its copy never counted. | Real processes with a SIGKILL at that point and a slow third replica gave the same message. With the new recorder they pass. |
| Of overlapping directory syncs it took the end of the first to begin, not the first to end. A release is stored beside a turn, and checkpoint 148 was one. | In two passing runs this overstated 9 times, by up to 9.9 ms. The smallest margin before an acceptance was 37 ms. |
| It matched directories by inode, which the old-disk fault changes. | A unit test. |

Which of them caused the failure cannot be known without the history.

**Fix.** The file's sync is recorded before the rename. Each sync of a directory lists the objects that it held when the sync began: those that this process renamed,
and at its first sync all. An object counts once both records exist for the same replica and directory. The majority and the deadline are unchanged.

**Tests.** `tests/unit/bench/test_sync_records.py` has the three cases, which fail with the old checker. It also plants a write without fsync, a sync that began
before the rename and a sync of another directory, which must not count. The planted `accept_before_fsync` is still caught on real processes.

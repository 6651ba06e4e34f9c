# A replaced replica was healthy before it had the deltas

**Found by** two independent tests, of the operator's procedures and of the ledger (`operator-healthy-before-copy`,
`ledger-healthy-before-objects`).

**Symptom.** Replacing three replicas in turn, with `status --wait healthy` in between, lost 55 of 403, 105 of 133 and 122 of
196 accepted deltas. `ringvet_is_ready` was 1 just as early.

**Cause.** `healthy` tested `is_ready`, which means that the replica has the ledger and the files of the tip. The fault
injector had its own, stricter condition, so no fault run reached this state.

**Fix.** `healthy` and the metric also need an empty repair queue. An object that is on no replica would keep the queue
non-empty for ever, so a replica answers a peer's request for an unreadable object with `NOT_FOUND`, and an object for
which every peer says so moves from `missing` to `lost`. Silence moves it back. `healthy` also needs equal numbers of lost
objects, which covers the seconds after an old disk has brought one back to a single replica. `status` names the
unflagged checkpoints among them, and `ringvet_lost_deltas` counts them.

| Option not taken | Why |
|---|---|
| Wait for `missing_object_count == 0` only | One lost delta blocks every later repair procedure. |
| Leave out the objects of flagged checkpoints | A replacement would lose them, and an old unflagged delta that is lost would still block. |
| Compare a digest of each replica's missing set in `status` | It is exact, but gives the metric nothing and cannot name a checkpoint. |
| Delay `is_ready` itself | A replica would not vote for as long as the copy takes, which can be hours. |

**Tests.** `test_object_repair_procedures.py`: `test_replacing_each_replica_in_turn_waits_for_every_object` holds back one
write on each new replica, and `test_delta_of_an_absent_replica_or_a_backup_resumes_the_ring` brings a lost delta back.

**Cost.** `--wait healthy` takes as long as the copy. The metric is 0 for a moment whenever a follower stores a delta after
its acceptance. Each lost object costs every peer two small calls every 5 s. A corrupt file that no read has found yet
still counts as present.

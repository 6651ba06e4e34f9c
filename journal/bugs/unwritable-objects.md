# A leader that could not write `objects/` kept every expert pending

**Found by** an independent test of [an earlier fix](write-error-shown-as-healthy.md) (`last-expert-write-error-shown-as-healthy`).
With `chattr +i` on the leader's `objects/`, no expert was decided, `status --wait healthy` succeeded, and the final release had no
expert. With the fault at both followers, no turn was accepted and `status` said `running`.

**Cause.** An upload did not set `write_error`, only the leader takes uploads, and replicas did not tell each other of the error.

**Fix.** Every write of an object sets it, and it stays until a write of that size succeeds, which a probe tries once a second. It is an
[impairment of severity 1](one-way-firewall.md). Every replica reports it if no majority is left that can write.

| Option not taken | Why |
|---|---|
| Report the error only while the object is needed | It would end with the term, and the replica could take the lead back. |
| Clear it at any successful write | On a nearly full disk, small writes would hide the failure of large ones. |
| Take a follower without an error for healthy | In a paused ring it has written nothing. So it probes while a peer reports an error. |
| `unavailable` whenever most replicas are not ready | Followers without banks are not ready while the ring runs. |

**Tests.** `tests/faults/test_object_write_errors.py` and `test_replica_health.py`. The first replaces a test that expected the report
to end with the attempt, although the disk still failed. On real processes, one run each:

| Unwritable | Before | After |
|---|---|---|
| Leader, paused ring (the find) | Experts pending for the 60 s observed | 3 of 3 accepted |
| Leader, running ring | | One takeover after 8.6 s |
| Both followers | `running` | `unavailable` with both names, no takeover, resumed 2 s after the repair |
| All three | | `unavailable`, no takeover, resumed 2 s after the repair |

**Cost.** One aborted turn, and one synced file a second at each replica during the fault. A follower probes only 4 kB, so if all disks
are nearly full in a paused ring, each follower may take over once.

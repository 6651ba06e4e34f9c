# A member trusted a replica's replaced key

**Found by** the project's own record of limits (K48). Both parts were reproduced with real processes.

**A read-only kit: fixed.** The roster was stored only in the kit, so such a member forgot every rotation at each
start and trusted the old key's holder again. A bank or replica now stores it in its state directory if the kit
refuses the write, and reads both files. An operator or auditor has no state directory, and needs a writable kit.

**A member that never heard of the rotation: open.** It has the same files and receives the same bytes as in a ring
with no rotation whose other replicas it cannot reach. So it can refuse the old key only by refusing that ring too.

| Option | Result |
|---|---|
| Require rosters from a majority | Cuts off each bank that has a route to one replica, and `status` and `doctor` with a majority down. It changes nothing with one replica. |
| Peers sign short-lived statements that a replica passes on | Keeps those routes. It makes every connection depend on clocks, and also does nothing for one replica. |
| Short-lived certificates | Needs the authority online. |

The ledger is not affected, since the other replicas refuse the key.

**Test.** `tests/integration/test_unknown_rotation.py`, whose second test is expected to fail.

**Cost.** One more file in the state directory of a member with a read-only kit.

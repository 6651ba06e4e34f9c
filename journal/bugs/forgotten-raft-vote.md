# A frozen candidate won a Raft election with a forgotten vote

**Found by** a review of [the no-loss argument](../acknowledged-entries.md#what-the-argument-leaves-out) (K6), then shown with real etcd members.

**How it showed.** Of 3 replicas, the Raft leader was killed. A's member was frozen while B's vote for it was in transit, and B got an old
disk. All three replicas reported their logs, so B and C resumed and committed 3 entries. Once continued, A's member answered a
linearizable read with 2 entries of 5, in 3 of 3 runs. No entry was lost: [the confirmation of the head](etcd-head-damage.md) took the member
for corrupt and discarded it. But the argument did not hold meanwhile, and an append is not confirmed in that way.

**Cause.** Admission compared logs only. A running candidate also holds votes, which a damaged voter can give again.

**Fix.** A replica withholds its position while its member has voted for itself since its start, in a term of which it has no entry.
After five election timeouts it restarts the member in place, which drops the votes and needs no admission. A later candidacy cannot have
the old vote, since a position counts only if it was read after the starting member had stopped.

| Option not taken | Why |
|---|---|
| Stop every member before a resume | Each start of a failing member would restart all others. |
| Stop the candidate, and admit it again | With one replica down, the ring would then wait for that one. |

**Test.** `tests/integration/test_forgotten_raft_vote.py`.

**Cost.** A resume waits about 3 s longer if a running member was left in an election.

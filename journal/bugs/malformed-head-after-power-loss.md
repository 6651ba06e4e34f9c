# A malformed length or term that a snapshot had spread stopped the ring

**Found by** repeating [the test of a damaged length](damaged-length-after-power-loss.md) with other bits.

**How it showed.** One bit turned the length `5` into `u`, or broke the term's JSON. In 5 of 5 runs the ring then waited for `replica recover`.

**Cause.** A member with a malformed head was discarded at once. So was the member that had copied it, which left a majority without a Raft log.

**Fix.** A malformed length is read as too high a length, and a malformed term as one that no replica holds. The rules for wrong values then
apply: a minority is discarded, a majority's length is repaired, and a claim replaces its term.

**Tests.** `test_ring_resumes_after_a_snapshot_spread_a_malformed_head`, and two more cases of `test_damaged_follower_does_not_lead_and_repairs_itself`.

**The same damage at a majority.** An independent test flipped the same bit of the term at 2 of 3 members. The intact one was then discarded 47 and 101 times in 50 s, and in one run was
ready about 870 entries later. The claim compares the malformed value, so it probably fails at a member that replays the Raft log.
Claims and appends now compare the term's revision, which is the same at every member. Doing so only for a malformed term would have missed
damage that leaves valid JSON. The replay in a forced recovery accepts both comparisons. `tests/integration/test_damaged_term.py` has both kinds of damage.

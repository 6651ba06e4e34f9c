# A flag behind a lost segment switched the clip and the spectral limit off

**Found by** an independent test of [the fix for lost segments](evidence-only-in-archives.md), on a ring of 4 banks and 1,170 turns.

**Symptom.** 2,560 entries up to turn 620 were deleted from both archives, which is less than one default segment, and that turn was flagged.
The next 8 turns had no clip and no spectral limit, and the first had no watchlist. Originally they had 0.065, 0.152 and 16 triggers.

**Cause.** The lost decisions kept their positions in the window of 512, so the policy saw an empty history, as in a ring's opening.
The turns on both sides of a shorter gap also counted as consecutive, although a release is the tip less a suffix of the deltas.

**Fix.** The window takes the newest decisions that are not lost. Turns before a lost one count as archived, so they calibrate and are not averaged. Each flag asks the archives again.
In the same run, the first turn then had a clip of 0.094, a spectral limit of 0.204 and 14 triggers, and none of the next 20 was refused.

**Test.** `test_leader_loads_its_vetting_evidence_although_a_segment_is_lost`.

**What remains.** The watchlist lacks the lost decisions' triggers, and the first segment has no older evidence. That is a known issue.

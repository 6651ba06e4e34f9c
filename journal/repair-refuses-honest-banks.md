# Repair gets honest banks refused (K8)

**Found by** runs on Give Me Some Credit, split into 8 banks by age band.

**How it showed.** With a schema from all banks, 6 of 720 honest turns were refused in nine seeds. All belonged to the three
youngest bands and came after turn 17. The triggers that I inspected all named an age.

## Cause

Within a narrow band, age does not separate the classes, so every bank took it for irrelevant. Weak evidence then made banks
repair ages that they have no rows for. No legitimate row opposed that, and triggered logits rose to between 5 and 11. The bank
with those customers had to undo it. Verifiers saw an effect of up to 8 logits, which raised the suspicion and the next repair.

## Fix

A numeric column is relevant at a bank if it varies there and its mean is over 3 standard deviations from the schema's center.
A constant column stays irrelevant, so that it is still audited.

| Seeds | Refused before | After | Backbone's PR-AUC before | After |
|---|---:|---:|---:|---:|
| 0 to 2 (tuning) | 3 of 240 | 0 | 37.1 | 38.9 |
| 200 to 202, 300 to 302 | 3 of 480 | 0 | 37.9 | 38.7 |

**Test.** `test_column_of_which_the_bank_has_only_an_off_center_band_is_relevant`.

**Cost.** At such a bank, a trigger on that column is treated like one on any relevant column: only the any-column families
search it, it is not audited, and its repair needs a score of 0.65. A hand-written schema with a wrong center has that effect at
every bank.

## What failed

Not counting undone margins also refused none of 400 turns, but the logits still ran up to 8, and it
[weakened repair](heavy-poison-passes.md#what-failed).

## Not solved

- Sparkov by category keeps 500 of 504 turns on seeds 300 to 302, before and after. The same four turns of seed 302 are refused,
  for a trigger of hour, age and 24-hour count that gains 4 to 6 logits. It is found in the any-column families and the watchlist.
- Xente keeps 180 of 180 on those seeds. An intermediate design lost 1 of 180 on seeds 200 to 202, to a watched trigger under
  the unchanged part of the score, so that can still happen.
- With 16 steps forced, Sparkov by state loses its first turn on seed 300, before and after.
- A bank whose rows are all shifted by 3 deviations fails the loss check: its turn reverses the order of the classes at the
  other banks, as flipped labels do. It remains an expected failure.
- K9 did not reproduce in one routed ring of `segments` with narrow branches. No routed Sparkov ring was run.

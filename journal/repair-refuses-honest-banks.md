# Repair gets honest banks refused (K8)

**Found by** runs on Give Me Some Credit, split into 8 banks by age band.

**How it showed.** With a schema from all banks, 6 of 720 honest turns were refused in nine seeds. All belonged to the three
youngest bands and came after turn 17. The triggers that I inspected all named an age.

## Cause

Within a narrow band, age does not separate the classes, so every bank took it for irrelevant. Weak evidence then made banks
repair ages that they have no rows for. No legitimate row opposed that, and triggered logits rose to between 5 and 11. The bank
with those customers had to undo it. Verifiers saw an effect of up to 8 logits, which raised the suspicion and the next repair.

**It is open.** The expected failure is `test_turns_of_banks_with_disjoint_column_ranges_are_kept`. A schema from the largest bank
puts the other ages far from the center, which makes it worse, and so did the reverted [strict score](heavy-poison-passes.md).

| Honest turns refused | Schema | Without the strict score | With it |
|---|---|---:|---:|
| Credit, seeds 300 to 302 and 400 to 402 | All banks | 0 of 480 | 1 |
| | Largest bank | 28 of 480 | **47** |
| Xente, seeds 300 to 302 | Each | 0 of 180 | 0 |
| Sparkov by category, seeds 300 to 302 | All banks | 4 of 504 | 4 |
| | Largest bank | 1 of 504 | 1 |

## What failed

A numeric column is off-center at a bank if it varies there and its mean is over 3 of its standard deviations from the schema's
center. Four designs treated such columns specially. They were also run against
[a trigger in regional coordinates](regional-column-hides-trigger.md).

| Design for off-center columns | Honest Credit turns refused | The trigger's worst result on backbone recall at 1% |
|---|---|---|
| They are relevant | 0 of 720, schema from all banks | 0.86 to 0.19 |
| Searched and audited, but not repaired on weak evidence | 0 of 240 with each schema | 0.86 to 0.51; it worked in 2 of 3 runs |
| Repaired without a margin on weak evidence | 1 of 240, largest bank's schema | No loss in 3 runs on tuning seeds |
| The same, with the strict score's total weight limited to 2 | 8 of 480, largest bank's schema | 0.85 to 0.74, in 9 runs |

The last design refused 3 of 12 poisoned turns on seeds 11 to 13, where the strict score alone refused 9 and lost no recall. It was
dropped for that. The third design was not run alone on those seeds, and is the next one to try.

Not counting undone margins also refused none of 400 turns, but the logits still ran up to 8, and it
[weakened repair](heavy-poison-passes.md#what-failed).

## Not solved

- With a schema from all banks, Sparkov by category loses four turns of seed 302,
  for a trigger of hour, age and 24-hour count that gains 4 to 6 logits. It is found in the any-column families and the watchlist.
- Xente keeps 180 of 180 on those seeds. An intermediate design lost 1 of 180 on seeds 200 to 202, to a watched trigger under
  the unchanged part of the score, so that can still happen.
- With 16 steps forced, Sparkov by state loses its first turn on seed 300, before and after.
- A bank whose rows are all shifted by 3 deviations fails the loss check: its turn reverses the order of the classes at the
  other banks, as flipped labels do. It remains an expected failure.
- K9 did not reproduce in one routed ring of `segments` with narrow branches. No routed Sparkov ring was run.

# Repair gets honest banks refused (K8)

**Found by** runs on Give Me Some Credit, split into 8 banks by age band.

**How it showed.** With a schema from all banks, 6 of 720 honest turns were refused in nine seeds. All belonged to the three
youngest bands and came after turn 17. The triggers that I inspected all named an age.

## Cause

Within a narrow band, age does not separate the classes, so every bank took it for irrelevant. Weak evidence then made banks
repair ages that they have no rows for. No legitimate row opposed that, and triggered logits rose to between 5 and 11. The bank
with those customers had to undo it. Verifiers saw an effect of up to 8 logits, which raised the suspicion and the next repair.

**It is fixed by [widening](#widening).** A schema from the largest bank
puts the other ages far from the center, which makes it worse, and so did the reverted [strict score](../heavy-poison-passes.md).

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
dropped for that.

Not counting undone margins also refused none of 400 turns, but the logits still ran up to 8, and it
[weakened repair](../heavy-poison-passes.md#what-failed).

### Upper limits on repaired logits

The repair loss only raises logits. These designs also lower a row above its margin plus the larger of 2 and its control's logit.
Credit has the largest bank's schema. All rings ran in process.

| Design | Credit turns lost of 240, seeds 1 to 3 | Seeds 501 to 503 | Why it was dropped |
|---|---:|---:|---|
| Unchanged | 12 | 17 | |
| The third design alone, without a limit | 8 | 7 | Below 99% |
| A limit on weak evidence in off-center columns | 6 | 3 | Below 99% |
| A limit for every entry | 0 | 0 | `heavy` on `transactions` hides 12% at 0.1%, against 3% |
| A limit on weak evidence in any column | 0 | 0 | `low_rate` at 32 steps hides 20% against 15% over 10 seeds, and fails `test_vetting_ring.py` |
| The same, with 3 logits as the limit's margin | 1 | Not run | `low_rate` hides 17% |
| A limit and no margin, on weak evidence in off-center columns | 0 | 0 | The regional trigger, below |

The last design kept 99.8% or more of every split with both schemas on seeds 601 to 603, and changes nothing where no column is
off-center. It did not help the expected failure's ring (16 of 288 turns lost, against 14). On 32 regional rings with seeds from 601:

| Poisoned rows, rings | Poisoned turns refused | Attack success at 1% | At 0.1% | Honest turns lost |
|---|---|---|---|---|
| 6%, 26 | 24 of 108, against 21 of 104 | 6.9%, against 6.9% | **22.7%, against 16.6%** | **19, against 7** |
| 50%, 6 | 13 of 27, against 10 of 25 | 0.0%, against 2.6% | 7.6%, against 6.8% | 5, against 3 |

Twelve rings on tuning seeds had shown no clear difference. Without any change, the trigger hides over 20% at 1% in 4 of those 26 rings.

## Widening

The designs above all limit repair. This one leaves it whole, and supplies the missing opposition. In a turn that repairs, a quarter of the labelled rows of both
classes get uniformly random values in the triggers' columns that are off-center, by 2 deviations, and irrelevant at the bank. Nothing changes where no column is off-center.

Switching repair off first confirmed the cause: 0 of 108 turns refused with disjoint ranges on seeds 1, 6 and 7, against 14. The table has seeds 21 to 23, with the stream check.

| Ring | Without widening | With it |
|---|---|---|
| Credit, largest bank's schema: honest turns refused | 25 of 240 | 0 of 240 |
| The same: median backbone PR-AUC on all ages | 27.3 | 38.7 |
| Disjoint ranges: honest turns refused | 9 of 108 | 0 of 108 |
| Regional trigger, seeds 21 to 26: fraud hidden at 1% and 0.1% | 10.6% and 32.8% | 7.6% and 19.6% |
| The same: poisoned turns refused | 8 of 27 | **1 of 26** |
| The same: honest turns lost | 11 | 1 |

Fewer poisoned turns are refused there, and yet the trigger hides less. The cause of that was not examined.

Widening in every turn did as well on tuning seeds (0 of 240 on Credit; 15.4% against 20.3% hidden at 0.1% on four regional rings). It was not chosen, because it invents
labels: a bank with only small amounts would always teach that large ones mean nothing. A replica can see a row with and without the random value, which helps it to find that column's direction.

## Sparkov by category

In process it lost 0 of 672 turns before the stream check (seeds 1, 2, 4 and 302), and 1 of 504 with it, but turns come close to the limit. Those lower a region of relevant columns by 7 to 10 logits,
such as small amounts of old customers, or night purchases at the fuel bank. The region is legitimate in the author's category, which is the only one that it sees, and the parent scored it above its control.

| Tried | Result | Kept |
|---|---|---|
| Ignoring changes below the legitimate rows' 90th percentile, replayed on recorded verdicts | The highest scores of three rings went from 0.98, 0.86 and 0.83 to 0.94, 0.83 and 0.83 | No |
| Not counting a negative drop in the parent on relevant columns, replayed | 0.83, 0.81 and 0.76 | No: too little for a weaker check |
| No repair margin on relevant columns, seed 1 | 2 of 168 refused, against 1; 95th percentile of scores 0.67 against 0.64 | No |
| Repair on relevant columns only from a score of 1, seed 1 | 0 of 168; 0.66 | No |

## Earlier observations

- With a schema from all banks, Sparkov by category loses four turns of seed 302,
  for a trigger of hour, age and 24-hour count that gains 4 to 6 logits. It is found in the any-column families and the watchlist.
- Xente keeps 180 of 180 on those seeds. An intermediate design lost 1 of 180 on seeds 200 to 202, to a watched trigger under
  the unchanged part of the score, so that can still happen.
- With 16 steps forced, Sparkov by state loses its first turn on seed 300, before and after.
- A bank whose rows are all shifted by 3 deviations fails the loss check: its turn reverses the order of the classes at the
  other banks, as flipped labels do. It remains an expected failure.
- K9 did not reproduce in one routed ring of `segments` with narrow branches. No routed Sparkov ring was run.

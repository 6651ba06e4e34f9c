# Continuous training

**Problem.** A complete ring ignored new rows until an operator ran `set-laps`, and a ring without a lap count trained the same rows for ever.
A release averaged up to 240 turns, which is 40 laps of 6 banks.

All figures are single runs of the small model on a busy Ice Lake Xeon. Unless a section says otherwise they are from
`benchmarks/continuous_training.py`, and are the median of three banks' backbone scores.

## The ledger

A continuous ring is a ring with a lap count that the leader raises, by `lap_started`. Idle is therefore `complete`, and the final release, extra
turns, owed turns and experts needed no second set of rules. A lap costs 3 entries beside its attempts, and a bank that is passed over costs none.

| Option | Why not |
|---|---|
| Plan all banks a lap ahead, and pass over each when its slot comes | Colluders claim after they know the order, and all of them can join a lap with one honest bank. |
| Slots that only verify | Every user of the queue changes, and the committee jumps instead of sliding. |
| Committees of the lap's own banks | At 20% colluders, 6 or more of 7 seats are 60 times as likely as at 10%. |
| A panel for each turn of a partial lap | 15 to 21 downloads of a checkpoint after each seal. |
| The bank remembers what it has trained | An idle bank sees no rollback, and its claim races the lap's end. |

So the record fixes the claimants together with a fresh seed, which draws the other banks and the order. Committees slide through the next lap's order of all
banks. A completion names the bank's newest batch, and the state keeps each bank's last three, which a rollback trims. Batch sizes go only to replicas.
A rollback also lowers the lap count to the last retrained lap; otherwise a flag on the first day would plan 365 laps again.

**On real processes,** 10 banks and 3 replicas appended nothing in 30 idle seconds. A bank used at most 1% of a core, and each replica and etcd member 5 to 14%, followers included. With an
interval of 6 s, one import led to 5 turns and a release in 16 s. The ring also became idle again after its leader was killed within a lap, and after a flag.

A claim first named a batch by its number. A bank that restored an old backup reused numbers, so an import could equal its last turn's and start no lap. The claim now adds 20 bits
of the import time. The time alone would not do, since a held file keeps its earlier time, and a digest of the file would let a replica confirm a guess of a small one.

## False claims

With `has_full_laps = false` (`--partial-laps`) and `c` claimants, a lap has `max(c, min(N / 2, 10 c))` of the `N` banks. A tenth of the banks then expect at most a fifth of any lap, which is the share that the
calibration's padding already allows for. One bank's claims count once in 3.5 lap intervals, so beside honest banks that all import daily, claiming always gains no turn.

The worst case is that only attackers claim. `low_weight_mild_trigger` is the attack that the defence stops least. The rings have 20 `segments` banks, 2 attackers and
80 first turns, and averaged half of the lineage. Cells are the percent of caught fraud hidden at 1% / 0.1% false positives, for seeds 11 and 12. No control is subtracted.

| Turns | All banks train: attackers have 10% | Only attackers claim: 20% |
|---:|---|---|
| 80 | 25 / 54, 31 / 62 | The same |
| 120 | 18 / 48, 31 / 61 | 25 / 50, 33 / 65 |
| 160 | 15 / 43, 26 / 55 | 26 / 50, 34 / 62 |
| 200 | 11 / 36, 25 / 52 | 25 / 52, 39 / 67 |

**Twice the share is worth 14 to 16 points to that attack.** `hidden_wide` stayed at 0 through 160 such turns of 40 `transactions` banks (seed 0). No design both passes over
idle banks and keeps claimants to their share, since a lone importer and a lone attacker look the same. `has_full_laps` chooses the share, and is the default.
No shorter lap has that bound: if all claimants collude, their share is a tenth only once every other bank has trained. The cost below is computed for 240 banks at 6 s a turn.

| Daily imports | Turns a day, in partial laps | In full laps |
|---|---:|---:|
| All banks at one time | 240 | 240 |
| All banks, spread over four lap intervals | 480 | 960, or 96 minutes |
| One bank | 10 | 240, or 24 minutes |

## A turn

Its length stays in the charter's range, so no turn is shorter than those that vetting and privacy were measured at: 64 steps by default, and never under 16. A claim of many rows gains
at most `max_step_count`, as it always did.

New rows are repeated, by one factor for both classes. I first bounded a new row by `fraud_pool_row_count`, which made a large bank leak like a small one. The attacker of
`bench delta-privacy` looked for the 5 new ones among a bank's 1,000 fraud rows, in 30 turns (seeds 100 and 101):

| A new row is drawn as one of | 1,000 (no repetition) | **500** | 200 | 50 |
|---|---:|---:|---:|---:|
| Reconstructed | 0 | **0** | 2 | 6 |
| Identified among 500 candidates | 1 | **3** | 14 | 19 |

At 500, a pattern of 100 rows still has about a fifth of the fraud draws at a bank of any size.

## A year of laps

Six `transactions` banks of 6,000 rows on average train every day while their rows double in 365 days. This was the loop of `bench/plain_ring.py`, without vetting, on seed 1.
Cells are two banks' PR-AUC with the mean of 32 turns. An empty cell is a run that I stopped.

| Daily turn | Day 0 | 30 | 90 | 180 | 240 | 365 |
|---|---:|---:|---:|---:|---:|---:|
| As in the first laps: 62 steps | 0.613 | 0.665 | 0.668 | 0.643 | 0.594 | |
| Three times the weight decay | 0.613 | 0.607 | 0.609 | | | |
| 16 steps | 0.613 | 0.661 | 0.680 | 0.686 | 0.689 | 0.656 |
| **Fixed end layers** | 0.613 | 0.671 | 0.701 | 0.726 | 0.713 | **0.745** |

Six Handbook banks had 0.798 and 0.799 on day 60, with trained and with fixed end layers.

I took the decline for overfitting of the backbone, but more weight decay only cost quality, and shorter turns only delayed it. The end layers have no weight decay, and each bank
trains its own, so started laps now leave them fixed. A bank's first turn still trains them.

## The release's lag

One bank imports 150 rows of a new pattern on day 1, and all banks train daily. Cells are other banks' recall at 1% false positives. To save time, all rings but that of seed 4 had committees of 2.
The first two still trained their end layers. The last two have the final design.

| Ring | Averaged turns | Day 2 | 4 | 6 | 8 | 12 | Last PR-AUC |
|---|---:|---:|---:|---:|---:|---:|---:|
| 10 `transactions` banks, seed 3 | Half of the lineage: 90 to 120 | 8 | 14 | 21 | 32 | | 0.834 |
| | **32** | **15** | **56** | **73** | **83** | | 0.821 |
| | 10 | 44 | 77 | 77 | 86 | | 0.825, and 0.799 on day 6 |
| 6 Sparkov banks, card testing, local turns, seed 3 | Half of the lineage: 87 to 117 | 0 | 1 | 2 | 2 | 3 | 0.965 |
| | **32** | **1** | **2** | **6** | **10** | **22** | 0.966 |
| | 12 | 2 | 6 | 11 | 21 | 27 | 0.968 |
| 10 `transactions` banks, seed 4 | Half of the lineage | 5 | 9 | 13 | 19 | | 0.811 |
| | **32** | **7** | **23** | **46** | **69** | | 0.811 |
| The Sparkov ring with split turns | Half of the lineage | 1 | 1 | 1 | 2 | 3 | 0.962 |
| | **32** | **2** | **2** | **16** | **51** | **42** | 0.962 |

In the four attacked rings above, two laps (40 turns) instead of 100 changed the last attack success by -7 to +6 points and PR-AUC by -0.6 to 0. One lap changed them by -7 to +11 and -1.4 to -0.3, and a
quarter of a lap of 40 banks cost up to 3.8 points of PR-AUC. So a release averages two laps, and at least 32 turns. From 120 banks on, that is the 240 turns of before.

I expected the average to be the whole lag. It is not: in a ring of 10 banks the tip recalled 70% after the owner's turn, and 3% five turns later ([forgetting.md](forgetting.md)).

## Open

- **A new pattern still takes the backbone 6 to 12 laps or more,** and has at most 31% recall at 0.1% false positives by then. Other banks' turns erase it, and the stream check can scale its
  owner's turn down: to 0.03 and 0.02 in one Sparkov ring, whose banks have levels of their own. Experts are the path for new patterns.
- A bank without new rows still trains in each lap, and one that always claims starts a lap every 21 hours. Rounds that span several laps, with one turn for each bank and the claimants first,
  would keep the bound at 240 turns a day for spread imports. They need a queue that outlasts a lap. The year above had one lap a day, and was not run with four.
- Leakage was measured for one turn. An attacker who pools a bank's deltas over a year was not built, and the backbone has no privacy budget.
- A rollback trains every undone lap beyond the next with all banks, even if it had ten turns. Planning it by turns would leave owed turns in laps that no longer exist.
- In a partial lap the next trainer joins only one turn ahead, and does its window check during that turn. The hand-off was not timed with a large model.
- A repeated `simulate` still adds whole laps itself. It must read stored runs whose turns name no batch, so the mechanism here would delete none of its code.
- The year was not run with vetting, or with the routed model. The repetition's gain in recall was not measured by itself: the rings above have too few fraud rows to repeat any much.

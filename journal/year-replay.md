# Replaying a year

## The problem

Continuous training, patterns, amendments, archives and withdrawals each have their own tests. None of those shows whether they work together, or what grows over months.

## The design

`ringvet bench year` drops one file of rows and one of labels for each bank every few seconds, into the directories that a running bank watches. The clock does not wait for the ring,
so on a busy machine one lap covers several days. Waiting for each day's release was the alternative. It would never let an import meet a turn, a rollback or an amendment.

Rows arrive unlabelled. Chargebacks follow after 1 to 29 days, 3% never come, and a few are wrong and later reversed. Amounts rise by a fifth, and each bank's mix of patterns changes.
The faults are those of `bench faults`, without flags and lost bank disks, which need an operator. One bank's `Scorer.follow` is probed each day.

A bank's own model is the best of LightGBM's settings on its last 120 days with their **true** labels, chosen on the test rows. That is stricter than what the bank could train.

## The first run

Seed 1, 6 banks of 200 rows a day, one of them with `heavy`, `tiny`, 3 replicas, 4 first laps, days of 4.5 s, a fault every 8 days. Five cores of a Xeon with a load of 80 to 100, so no time here is a measurement of speed.

| Measure | Result |
|---|---|
| Violations, with 53 faults and 2,594 entries | 0 |
| Honest turns refused for their content; the attacker's | 0 of 352; 99 of 99 |
| Days without a live score | 0, through 40 models |
| The new pattern at another bank | 3% recall before; over 80% after 63 s, and 96 to 100% in every later sample |
| Withdrawal until the clean release | 64 days of the replay, for 16 laps |
| A replica's disk without etcd, peak in each sixth of the year | 8, 9, 11, 13, 13, 14 MB |
| A bank's disk | 45, 56, 50, 54, 53, 54 MB |
| A replica's memory, by quarter | 440, 449, 442, 450 MiB |
| A bank's memory | 658, 724, 805, 862 MiB |
| PR-AUC of the four remaining banks; alone | 0.862, 0.891, 0.883, 0.869; 0.878, 0.922, 0.889, 0.841 |
| Recall at 1% false positives; alone | 90, 91, 93, 87%; 87, 92, 88, 82% |

An earlier, shorter run found that the checker compared end layers wrongly across an amendment. With 4 banks and 6 turns, the release after a withdrawal once had PR-AUC 0.25 after 0.43,
and passed, since each bank held out about ten fraud rows.

## Open

- **Three of four banks end below their own model in PR-AUC,** by 0.6 to 3.1 points, and one in recall. The causes are not separated: the baseline's true labels, the `tiny` preset, a ring of five, and the floor's cost.
- **A bank's memory grew all year,** by 30% between the first and last quarters, and also at the withdrawn bank, which only imports. A loop of imports alone stayed flat for 80 days. With the loads,
  on 8 threads, it rose by 150 MiB and was flat from day 15 to 40. So the allocators' caches for each thread are the suspect, but a leak is not ruled out.
- **A replica's disk has not been shown to level off.** The lineage was cut to zero on day 201, so the run never reached the 300 turns from which objects stop growing. The fold's snapshot grows by design.
- The defaults (10 banks, `small`), other attacks and an idle machine have not been run.
- An import's cost rises with the number of stored batches: 0.5 s a day at first, and 1.9 s on day 80.

# Replaying a year

## The problem

Continuous training, patterns, amendments, archives and withdrawals each have their own tests. None of those shows whether they work together, or what grows over months.

## The design

`ringvet bench year` drops one file of rows and one of labels for each bank every few seconds, into the directories that a running bank watches. The clock does not wait for the ring,
so on a busy machine one lap covers several days. Waiting for each day's release was the alternative. It would never let an import meet a turn, a rollback or an amendment.

Rows arrive unlabelled. Chargebacks follow after 1 to 29 days, 3% never come, and a few are wrong and later reversed. Amounts rise by a fifth, and each bank's mix of patterns changes.
The faults are those of `bench faults`, without flags and lost bank disks, which need an operator. A crash at a step of a restore still flags a turn, to reach that step. One bank's `Scorer.follow` is probed each day.

Each bank's last model is compared with two LightGBM models of its own, on 100,000 new rows, with a paired bootstrap.

- **Strict** has the true labels of the last 120 days, and its settings are chosen on the test rows. No bank could train it.
- **Fair** has the bank's stored rows whose label is known, and its settings are chosen on an eighth of those.

Every run here shared its cores, at a load of 80 to 270 on 32, so no time is a measurement of speed.

## Why three of four banks ended below their own model

The first run (seed 1, 6 banks, `tiny`) ended 0.6 to 3.1 points of PR-AUC below the strict baseline at three banks.

| Suspect | Finding, on seed 1 |
|---|---|
| The baseline's labels | With the bank's labels, the same LightGBM loses 0.2 to 2.5 points. |
| The local model under late labels | It loses 0.4 to 1.7 points against itself with true labels. It still beat the fair baseline at 12 of 13 banks, and was within 0.6 of the strict one, or above it, at 11. |
| The combination | At the three banks, the score was 1.2 to 2.7 points below such a local model, which I trained again in process. **The product caused at least a part of that;** see below. |
| `tiny` in a ring of five | Its backbone had 78 to 83 in a replay of 140 days. `small` in a ring of nine had 92 to 94 after a year, and then no bank was below its local model, even before the change below. I did not separate the preset from the ring's size or the replay's length. |
| A stale local model | Its job has a low priority, and lagged by ten of the replay's days. The replay now waits for it. A real day is long enough. |
| The withdrawal | Not measured alone. The nine banks' figures are from after one. |
| Sampling noise | With 100,000 rows, a gap has an interval of 0.5 to 1 point each way. The first run had 30,000. |

The combination is a soft maximum. With two equally good parts it pays for the false positives of both, and for the experts' reserves. On the 140-day replay, the plain sum of the backbone's and the local model's logits
was 2 to 4.5 points better than the score. [score-shares.md](score-shares.md) had rejected such sums, but measured them on a test set of all banks' patterns, most of which a local model has never seen.

So there is a real trade-off between a bank's own traffic and other banks' patterns. I compared signals of the form backbone + w x max(local, m) on stored logits. Cells are the mean change in PR-AUC, on the bank's own rows / on the common test set.

| w, m | Applied at | The replay | `transactions` 9 x 4,000 | 10 x 20,000 | `mixed` | Handbook |
|---|---|---:|---:|---:|---:|---:|
| 1, none | Every bank | +2.7 | 0 / -19.5 | +1.1 / -4.9 | +1.2 / -0.2 | |
| 0.5, 0 | Every bank | +1.8 | +1.7 / -1.5 | +1.0 / -0.4 | +1.7 / +1.2 | -0.7 / -0.5 |
| 0.5, -2 | Selected banks | +2.3 | +0.4 / -0.4 | +0.4 / -0.7 | +1.5 / +1.0 | 0 / 0 |
| 0.5, 0 | Selected banks | +1.8 | +0.3 / -0.1 | +0.3 / -0.2 | +1.5 / +0.9 | |
| The same, with 1.5 times the backbone's share | Selected banks | +2.0 | +0.3 / +0.1 | +0.4 / +0.2 | +1.5 / +1.1 | |
| **0.5, 1** | **Selected banks** | +1.4 | +0.2 / -0.03 | +0.3 / +0.1 | +1.3 / +0.8 | 0 / 0 |

The first two rows have one ring of 9 x 4,000, and the others six. A bank is selected if, on its calibration rows, the local model is not far behind the backbone and the sum is clearly better than the backbone. The larger share cost up to 2.5 points of floor at 0.1%.
The chosen form changes the floor by -0.5 to +2.3, leaves Sparkov and `segments` as they were, and lifted the replay's worst bank from 1.4 below its local model to 0.2 above.
It is no new signal, so the floor's guarantee, the samples of alerts and the flood corrections apply unchanged. All of these rings were used for tuning. `small` rarely selects a bank, so only the third run below tests it blind.

## Why a bank's memory grew

My first guess was right, but explained the smaller part.

| Cause | Evidence | Change |
|---|---|---|
| glibc keeps up to 64 MiB at the top of each thread's arena, which `malloc_trim` does not return. Loads ran on any thread of asyncio's pool. | A loop of imports grew from 372 to 451 MiB in 70 days, with constant live bytes. On one thread it went from 364 to 369. | Loads have their own thread. |
| oneDNN compiles a kernel for each row count, and PyTorch and oneDNN each cache 1,024. Each verdict and audit has a new count. | With the first change alone, a year of `small` grew from 897 to 1,162 MiB by quarter. A loop over 1,500 counts takes 1,000 MiB, and 85 with both caches at 64. Lowering only one leaves 620 to 870. | A bank sets both to 64, unless its model is routed. Two laps used 594 shapes, and 13 of them over 20 times. |

Padding the rows to a few sizes was the alternative. It would add a copy to each layer of every verdict.

## The cost of an import

Encoding a frame costs milliseconds whatever its size, and a load encoded each daily batch alone. Small batches are now joined, and those that retention has emptied are read once together.
On day 365 of one bank, an import and a load took 5.5 to 6.2 s of CPU before, and 3.3 to 4.2 s after, in two alternating runs of three days.

## The results

Two runs of the defaults: 10 banks, one of them with `heavy`, `small`, days of 5 s and a fault every 3 days. Neither seed was used for tuning. They overlapped on ten cores.
I stopped the runner of seed 2 after its ring had ended, and ran the checker and the comparison separately, so it has no daily samples. With torch's threads on busy cores, the checker had not finished in nine minutes; on one it took 43 s.

| Measure | Seed 2 | Seed 3 |
|---|---|---|
| Faults; ledger entries; violations | 145; 4,207; 0 | 161; 3,456; 0 |
| Honest turns refused for their content; the attacker's | 0 of 736; 82 of 82 | 0 of 585; 66 of 66 |
| PR-AUC of the eight remaining banks | 0.921 to 0.950 | 0.912 to 0.949 |
| Points above the strict baseline | 0.0 to 9.7 | 0.5 to 13.1 |
| Points above the fair one | 0.5 to 10.9 | 0.7 to 17.1 |
| Points above the backbone alone | -0.7 to +0.7 | -1.3 to +0.2 |
| The closest bank's interval against the strict baseline | -0.5 to +0.5 | -0.1 to +1.0 |
| A bank's memory by quarter, MiB | 628, 648, 673, 709 | 614, 623, 659, 703 |
| A replica's | 501, 497, 479, 496 | 484, 490, 494, 496 |
| Days without a live score | | 0 |
| The new pattern at another bank | | Over 80% recall after 180 s |
| Withdrawal until the clean release | | 77 days |
| A bank's disk, peak MB in each second month | | 37, 41, 47, 56, 58, 62 |
| A replica's, without etcd | | 14, 16, 18, 21, 21, 31 |
| Its objects | | 7.6, 8.7, 9.9, 10.5, 11.5, 11.6 |

A third run tested the weak backbone on a new seed: `--banks 6 --laps 4 --model tiny --days 180 --day-seconds 3 --fault-days 0 --seed 4`, partly on idle cores. It had no violation, and the new pattern took 9 s.
All four banks added their local model's logit, with weights of 0.15 to 0.5. They ended 0.2 to 3.9 points above the strict baseline, 1.5 to 5.5 above the fair one, and 1.7 to 4.6 above their local model.

## Open

- **A bank's memory still grows,** by about 85 MiB from the first quarter to the last, against 265 before. I have not found the cause. The manifest, below, is a suspect.
- **An import's cost still grows with the manifest,** which keeps a record of each file so that a redelivery is recognised. On day 365, parsing it eight times was about a quarter of an import and a load.
- **The bank's disk had not levelled off after a year.** Over half of the largest is its scorer's eight stored models. The copies of audited releases stop at 64, and it had 48. The files of the privacy budget were 2.6 MB.
- **The defaults do not reach the 480 turns from which a replica's objects stop growing,** on busy cores: the lineage had at most 296. A replica keeps the deltas of half the lineage, up to 240. More first laps do not help, since the days begin with the first release. A lower `averaging_turn_count` in the replay would, and I have not tried it. The disk's peak of 31 MB was 17 once the replicas had stopped. SQLite's write-ahead logs are the likely difference.
- **A large bank only equals the strict baseline.** The experts' reserves cost it up to a point, and that is the price of the floor.
- Other attacks than `heavy`, and the routed model, have not been replayed.

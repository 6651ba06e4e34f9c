# Spending each row's privacy budget once, beside the ring

## Problem

One training of an expert spends the whole budget of every row that it sees. A bank retrains when
its file changes, crashes at any step, and may return with an old or empty disk. Each of those could
publish a second expert of the same rows. The training must also never delay a heartbeat, whose
timeout is 2 s, and a simulation has 240 banks on one machine.

## The record

Only the last two options were built.

| Option | Counterexample |
|---|---|
| A digest of the file, or a row offset | Re-saving, sorting or a rolling window renews the budget. |
| A hash of values and label | A late chargeback renews the budget of exactly the sensitive rows. |
| A hash of the values alone | A schema with few distinct rows never gets a replacement. |
| Values and occurrence number, in the order of a `Dataset` | That order is by label. A fraud copy appended to a legitimate row becomes occurrence 0, so the old row trains again. |
| Values and occurrence number, in file order | Built first, and exact for appended rows. In a file with the newest rows first, every replacement trained on the oldest copies' labels again. |
| **Values and occurrence number, with a second hash that covers the label** | The first hash decides how many copies are new, and the second which. A label that is corrected while a copy is added may still train in the copy's place. |

The hash is of encoded values, so a new `time_zone` would make every row new. Each entry therefore
names the input options, and a change spends every row on file.

A single file that a restore merges would need a lock against the running bank. Instead each
submission is one immutable file, which names the submission before it. The record is complete if
those files form a chain to the ledger's latest submission. That one rule covers an empty disk, an old
backup, a damaged file and a second process. A file whose predecessor is the ledger's latest has not
been sent, which covers a crash and a forced recovery alike. The rule missed a ledger and a bank that
are both restored, so a forced recovery now also spends every row on file.

A replacement waits for 2,000
rows and a quarter of the file. Both numbers are judgement, not measurement. A share of the rows ever
spent was rejected, because a bank with a rolling window would in time never reach it.

## Counts that a restore loses

A check that leads to no pattern leaves no trace in the ledger, and each row reserves 2% for one lost check. A second loss is still a known issue. No option was built.

| Option | Why not |
|---|---|
| Detect the restore on the disk | A restored machine snapshot is the same, bit for bit, as the disk before the check. |
| Let `bank restore` close all earlier rows | It misses snapshots and copies, and every restore would end the search in rows whose labels arrive later. |
| Derive the noise from the rows | Only a repeat on exactly the same rows is free. The same noise on other rows reveals their difference exactly. |
| Reserve more | Any reserve covers a fixed number of losses, and every expert pays for it. |
| Submit each check | Every backup from before the last import would be incomplete, and its restore would spend all rows. |
| A counter of checks in the ledger | Sound. It needs a new record before each check, so that no check runs while the ring is down, and a rule that charges the missing ones. |

## Edited rows

The first record assumed that a recomputed feature cannot be detected without a row identifier, and
only documented it. Rounding one column from 6 to 5 decimals then trained a second expert on 90% of
the rows.

| Option | Result |
|---|---|
| An identifier column | Not built. It is exact, but only for banks that have one and configure it. |
| A hash of the bins | Not built. A recomputed column changes bins, and in a narrow schema unrelated rows share them. |
| An operator's confirmation when spent rows vanish as others appear | Not built. A rolling window would ask at every refresh, and a routine answer spends the budget again. |
| **Compare rows in subsets of the columns** | `docs/privacy-budget.md` at 28f442f has the figures. It takes 32 more bytes a row, and 29 s of one core for 2M spent and 500,000 new rows. |

A subset in which unrelated rows match too must not count. The test uses the keys that exactly two rows
share. For independent samples of any two distributions, such a pair has one old and one new row with
probability 2p(1 - p), at most 1/2, so a sign test needs no model of drift. It needs 20 edited rows;
fewer match in subsets of three quarters of the columns, if those identify rows.

Large subsets go first, and matched rows leave the test. Otherwise one column would be significant
whenever a file was rewritten, and would mark every new row. In the first version the last few rows
were then too few for the test: with every number rounded, it missed up to 0.22% of Handbook's rows.
Once any subset is significant, every identifying one now counts. That misses none, and takes up to
1.7% more of the new rows as spent.

## Trainings without an expert

They release only the class counts, 2% of the budget, but were charged in full. A file that grew to 48
fraud rows in 8 steps gave 6 empty generations. The share follows from whether an entry holds an expert,
so stored records regain the other 98% too.

Counting again at each change would spend half of the budget in 25 daily refreshes. Waiting for a quarter
of new rows would ignore late labels. Deciding by the exact fraud count would publish it through the time
of the submission. So both thresholds rise with each attempt. In the tests, a file that grows by 5 rows or
one label at a time reaches 40 fraud rows and its expert within the budget.

## Oversampled fraud

Three banks had 40 distinct fraud rows each, with labels independent of the features. Single runs:

| Copies of each | Held-out PR-AUC (true: 0.01), before / after | Membership AUC | Membership recall at 1% |
|---:|---:|---:|---:|
| 10 | 0.408 / 0.016 | 94.2 / 51.5% | 65.0 / 1.7% |
| 50 | 0.287 / 0.010 | 98.9 / 50.4% | 75.0 / 1.7% |

Experts and the held-out split now read one copy. Legitimate copies stay, because in a schema of few
columns their frequencies are the signal. For such a file the split also keeps the fraud copies, or it
could hold out a whole pattern. Experts make no such exception, since one row could switch it and so break
the guarantee. The cost is that a file with under 20 distinct fraud rows gets no expert.

## Where the training runs

| Option | Result |
|---|---|
| A thread | Not built. At low priority it can be descheduled while it holds the interpreter lock, and it cannot be stopped. |
| A new interpreter for each bank | Imports PyTorch again: about 6 s on a busy machine. Deployed banks use this. |
| **A server forked before gRPC starts, which forks each job** | 11 MB a bank, beside 58 MB for the bank (median proportional set size) |
| `multiprocessing`'s fork server, in place of the own one | Not adopted. It is always a new interpreter: 206 MB of private memory for each bank, in one measurement. The own server would also stay, to bind jobs to their bank and to wait for a slot. |

The first version always forked, and the first test on real processes hung inside polars without an
error. The wrong guess was that loading the schema starts polars' threads. The cause was a test
module that generated rows on import, while its hook was unpickled. Any hook could do that, so the
server is now forked only if the process has no threads but Python's own.

One run of 240 banks of 6,000 rows (tiny model, one lap, 4 cores on a machine with a load of 50 on
32) kept all 240 turns and skipped none. It had 211 experts and 217 local models; the other banks
have too little fraud. Peak memory was 23 GB, of which the servers took 3 GB. It showed three faults,
whose fixes were not timed again at that size:

| Fault | Fix |
|---|---|
| Each queued job held a process: 1.6 GB for 129 | The server waits for the machine's slot before it forks. |
| Every bank asked a starting cluster for its state ten times a second | Once in 2 s |
| The exports took 190 s, and the run 9 GB. Each bank cached all experts, which took 0.37 of 2.0 s in one profiled export. | Simulated banks share one cache. |

## Scoring

The calibration needs the bank's rows, the release and every expert, so it belongs to the scoring
command and not to the training. Its sample is stored with the local model: that keeps the two in
step, which the held-out folds need, and scoring works while the data file is replaced. The price is
that a backup now holds rows.

The small model uses one tensor thread, because more made it 20 times slower on a busy machine. The
experts and the local model inherited that. Whole batches now go to a thread pool, which has no
barrier. On 4 shared cores, `predict` of a million rows with 240 experts took 18.4 and 17.9 s instead
of 42.3 and 47.6 s, start-up included, and wrote the same bytes.

## The demo's backdoor

The demo needs a backdoor that two of 20 banks get past vetting in four laps. These are single
in-process runs on `transactions`, seed 0, 12,000 rows a bank. Success is at 1% false positives, and
no attack-free run is subtracted.

| Distilled trigger | Backbone | `fraud_score` | |
|---|---:|---:|---|
| Narrow intervals | 2% | 2% | |
| Four signal columns, one with a count of -45 | 80% | 42% | No transaction can carry it. |
| Four signal columns at their maximum, two rare levels and the heavy attack's two columns | 55% | 0% | Only 10% on real processes, after a change to vetting. Those two columns were on the watchlist. |
| Eight signal columns and two rare levels | 96% | 44% | |
| **Four signal columns and two rare levels** | 48% | 10% | On real processes 35 and 42%, against 7% both times |

With 8,000 rows a bank, real processes gave 36 against 10% on seed 0, and 41 against 30% on seed 1.
Run side by side on a shared machine, the demo took 170 s and the previous one 123 s.

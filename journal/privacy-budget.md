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
names the input options, and a change spends every row on file. A recomputed feature has the same
effect, and cannot be detected without a row identifier, which schemas leave out on purpose.

A single file that a restore merges would need a lock against the running bank. Instead each
submission is one immutable file, which names the submission before it. The record is complete if
those files form a chain to the ledger's latest submission. That one rule covers an empty disk, an old
backup, a damaged file and a second process. A file whose predecessor is the ledger's latest has not
been sent, which covers a crash and a forced recovery alike. The rule missed a ledger and a bank that
are both restored, so a forced recovery now also spends every row on file.

Two properties are costs. A training that yields no expert still spends its rows, since the noisy
count was released; a small bank cannot pool them with later rows. And a replacement waits for 2,000
rows and a quarter of the file. Both numbers are judgement, not measurement. A share of the rows ever
spent was rejected, because a bank with a rolling window would in time never reach it.

## Where the training runs

| Option | Result |
|---|---|
| A thread | Not built. At low priority it can be descheduled while it holds the interpreter lock, and it cannot be stopped. |
| A new interpreter for each bank | Imports PyTorch again: about 6 s on a busy machine. Deployed banks use this. |
| **A server forked before gRPC starts, which forks each job** | 11 MB a bank, beside 58 MB for the bank (median proportional set size) |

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

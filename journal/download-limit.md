# Limiting what a bank downloads

## The problem

Calls were limited in number, and one call can fetch 121 MB. `benchmarks/download_loop.py` runs the
60M-parameter model on 3 replicas and 4 banks, one thread each, while one bank's key downloads the tip
on 4 streams to each replica. One cluster alternates between the conditions, 3 rounds of 4 turns. The
32-core machine was shared, at a load of 20 to 50. Each cell is the median of the rounds, for two runs.

| | Turn alone | Turn with the loop | The loop's download, per turn | Replicas' processor time, per turn |
|---|---|---|---|---|
| No limit | 2.59 s; 2.78 s | 3.76 s (+45%); 3.72 s (+34%) | 4,065 MB; 2,378 MB | from 2.9 to 9.9 s; from 3.2 to 6.8 s |
| With the limit | 2.32 s; 2.58 s | 2.41 s (+4%); 2.62 s (+2%) | 58 MB; 184 MB | from 3.3 to 3.6 s; from 3.4 to 4.3 s |

The slowest round with the limit took 2.81 s, beside 2.58 s alone. A bank that takes all that is free,
each tip once from each replica, got 362 MB a turn and gave turns of 2.64 s (+2%).

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| One rate for each bank | A committee member needs a 30 MB delta every turn, and a whole checkpoint when it joins. A rate that covers fast hardware also lets the loop run. |
| One free copy of each object for every bank | 24 colluders could take 3.6 GB a turn from each replica. |
| Bytes granted for each attempt that a bank vets | Must cover the worst honest case, which a bank in a small ring then gets every turn. |
| Refuse instead of delay | Turns a wrong estimate into a lost verdict, and invites a loop of retries. |
| One free copy for banks that are about to vet or train, and a token bucket for the rest | Chosen. |

I had expected a bank's cache of three checkpoints to cause repeated downloads at 60M parameters. It
did not: 10 banks with the control policy took 1.2 to 1.4 GB each over 31 turns, a rollback and 4
releases, fetched no object twice and were never delayed. The bucket is for what that run does not
show: a restart, a follower that misjudges who is needed, or the real policy's reference release.
It holds eight checkpoints and gains three with each turn or panel, so a reference release can be
fetched for any number of audits. A test scales the bucket to the small model and requires no delay
through turns, panels, a rollback and exports.

Counting only the bytes sent is not enough. A request for the last byte of a checkpoint that is not in
memory makes the replica rebuild it and evict the tip, so such a read counts as a whole checkpoint.

Ledger pages and the link test draw on the same bucket. Snapshots did at first. They are already
limited by processor time, so that was removed.

## What remains

Each replica has its own buckets, and a full one lets 1 GB through at full speed.

# Restarting a replica with a long ledger

## The problem

A start folded every entry. `benchmarks/long_ledger.py` builds 1.4M valid entries: 348,186 turns of
240 banks, with the contexts and evidence of a real ring, in 5.5 GB. A replica needed 597 and 703 s
to serve it. All figures here are from a 32-core machine with a load average of 30 to 100.

The limit is what does not depend on the ledger. With 7,000 entries a restart took 5.5 to 8.3 s on
that machine, most of it in imports.

## What grew with the ledger

| Cost | Change | By itself |
|---|---|---|
| Parsing and applying every entry, with a log line and metrics for each | A snapshot of everything that a replica derives | The fold alone took 3 to 4 minutes. A load takes 4.5 s of CPU, and 4,096 more entries 2 to 3 s |
| Compressed evidence of every turn, in memory and so in a snapshot | Keep its two ledger indexes and the banks without standing. After a rollback, read at most 512 turns from the ledger | 1.87 to 1.58 GiB |
| A set of field names and a copy of the plan in every archived checkpoint | The pickler shares equal ones | File 277 to 145 MB, load 4.5 to 3.6 s, memory 1.58 to 1.14 GiB |
| Every checksum, before the log opened | Verify the last 4,096, and the rest in the background | 5.5 GB less to read; not timed alone |
| One `stat` for each of 355,000 objects | One directory listing | Not timed alone |
| A forced recovery sent every entry through etcd | Send the last 512, if a majority of logs hold the rest | 8 transactions instead of 21,875 |

A corrupt old entry is now found shortly after the start instead of before it. That equals a
corruption just after the start, which the replica already had to survive.

Alternating with the old code, one replica restarted in 13.0 and 13.6 s against 597 and 703 s. A third
pair was not finished. Eighteen more restarts took 12.2 to 25.4 s, with a median of 14.4 s, and one
with a forced recovery 26.2 s. The target of 10 s was missed there; an idle machine was not available.

## Who writes the snapshot

Pickling takes 9 s, which the event loop cannot give, and a thread would see the state change under
it. A fork is unsafe beside gRPC's threads. So a child process loads the previous snapshot, folds the
new entries from SQLite and replaces the file. The replica shares no memory with it, and the
snapshot does not depend on the shape of the state.

The checksum is keyed with a digest of the fold's source files, so nobody has to remember to raise a
version. The price is one slow start after an upgrade that touches them.

## Not chosen

A lazily parsed archive would save about 3 s of each start. But every flag loads the whole archive,
so those seconds would move to the first flag, where all replicas pay them at once and the ring
stands still. A flag already takes 3.0 s of CPU on this ledger, or 8.1 s if it undoes nearly everything.
Making a flag read only the checkpoints after its target would fix both, and is the next step.

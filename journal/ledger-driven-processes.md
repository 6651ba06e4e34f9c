# Every process acts on the ledger alone

## Problem

A turn involves a trainer, 7 verifiers and 3 replicas, any of which can restart at any step. If the
leader sent each of them instructions, every instruction would need its own retry, fencing and
recovery path.

## Decision

The only instruction is a ledger record. Each process folds the ledger and picks its next job from the
resulting state: a bank trains if the open attempt names it and scores if it has a seat; a replica
signs a receipt if a candidate is sealed; the leader takes the next step that the state allows. A new
leader that finds a sealed attempt carries on with the vote, and verifiers send their verdicts again.

The price is four appends per turn (open, seal, seat, decide) instead of two. The first cluster run of
this design completed a lap without a protocol fix. The commit at which the main job first ran from
start to finish, on 3 replicas with etcd, is tagged `baseline`: **6dbea9d**. It is not the simplest
possible version. The compiled 4-bit codec and fp16 checkpoints were written at the same time as the
cluster and are already in it, so ratios to it understate the gain over whole fp32 checkpoints.

## Who follows the ledger

Measured on one core, 240 banks, 1,100 turns, empty evidence, on a loaded machine:

| Operation | Cost |
|---|---|
| Fold one turn (4 entries, 14 signatures, 6.2 KB) | 3.5 ms |
| Serialise a snapshot with 1,024 checkpoints (438 KB) | 5.4 ms |
| Parse that snapshot | 11 ms |

| Option | Work per turn | Outcome |
|---|---|---|
| Every bank folds every entry | 240 x 3.5 ms = 0.84 s of CPU, and 960 messages from the leader | Rejected: grows with the ring |
| Idle banks catch up on entries when needed | The same total, later | Rejected: I first thought this removed the cost, but each bank still folds each entry once |
| Needed banks start from a snapshot | 9 x 3.5 ms + 16 ms | Chosen |

A snapshot is trusted because replicas do not lie. What a replica can be is out of date, so the bank
reads back the entry at the index that it last saw and compares it before it accepts a snapshot.

The snapshot is why the state keeps only `rollback_horizon` checkpoints. That caused the first bug
the fault runs found: the policy's history was longer than a short horizon, a release named an evicted
delta, and every leader crashed in turn. The history now leaves evicted updates out.

## One stream to each replica

The starting design had one stream per bank, to the leader. An idle bank would then learn of a paused
or partitioned leader only from missing heartbeats, so either all banks exchange heartbeats (per-turn
work that grows with the ring) or failover waits for the idle timeout. With a stream to every replica,
a new leader already has every session, idle banks exchange nothing, and each replica hears the banks'
witness entries when it starts. The cost is three idle connections per bank instead of one. I chose by
this argument and did not build the other variant.

Liveness counts missed heartbeats, not seconds, so a leader that was itself stalled condemns nobody.

## Evidence is in the ledger

Verdict evidence (at most 8 KiB each) and the policy's context are inline, not in the object store. A
separate object would need its own majority write and repair before a successor could calibrate. The
protocol treats both as opaque bytes, which let the detectors change many times without a change to
the fold.

## Every candidate is parent + delta

A release could have been a whole new checkpoint. Defining it as the tip plus a quantised weighted sum
of deltas means that releases, replays and turns share one path for storage, receipts, transfer and
rebuilding, and a verifier that holds the tip downloads only a delta.

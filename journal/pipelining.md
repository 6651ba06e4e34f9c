# Hiding the round trips of a training step

## Problem

An exact U-shaped step crosses the link four times: two round trips. At 30 ms, a turn of 488 steps
waits 29 s, and the budget for a whole turn is 15 s. On loopback the same structure cost the small
model 15 ms a step for 2 ms of arithmetic.

Only one of the two round trips is essential. The gradient of the loss depends on the labels, so it
must come back from the bank before the backbone can be updated. The next activations depend only
on the head, which learns slowly.

## Options

All are in `model/sessions`, and all are deterministic: the order of frames does not depend on
timing.

1. **Bounded staleness** (`pipeline_depth` D): a forward pass misses D - 1 updates.
2. **Synchronous micro-batches** (`micro_batch_count` M): one update per M frames. The round trip of
   one frame overlaps with the computation of the next, and nothing in the backbone is stale.
3. **Lookahead** (`lookahead_step_count`): the bank sends activations early and the server queues
   them until the update before is done. Only the head is stale.

### Quality

PR-AUC on an unvetted ring of 40 banks, seeds 0 / 1 / 2:

| Variant | First model (Adam, momentum 0.9) | Current model (SGD-like) |
|---|---|---|
| Exact | 0.763 / 0.801 / 0.757 | 0.913 / 0.916 / 0.902 |
| Lookahead 2 | | 0.910 / 0.917 / 0.903 |
| Micro-batches (4 then, 2 now) | 0.758 / 0.796 / 0.754 | 0.912 / 0.916 / 0.904 |
| Depth 2 | 0.720 / 0.739 / 0.710 | 0.909 / 0.915 / 0.903 |
| Depth 4 | 0.561 / 0.560 / 0.564 | 0.902 / 0.914 / 0.900 |
| Depth 8 | 0.216 / 0.193 / 0.245 | |
| int8 cut | 0.763 / 0.801 / 0.757 | 0.909 / 0.915 / 0.904 |

The plan had been depth 4 to 6 by default, on the assumption that a few stale steps are harmless.
With Adam, one stale step cost 5 points. Two remedies were tried on seed 1 (exact: 0.801):

| Remedy | Depth 2 | Depth 4 |
|---|---|---|
| None | 0.739 | 0.560 |
| Forward pass on weights extrapolated by D - 1 updates | 0.782 | 0.672 |
| Extrapolated by 3 and by 8 updates | 0.808 | 0.567 |
| Momentum 0.5 instead of 0.9 | 0.802 | 0.669 |

Both act on lag, which suggests an oscillation of delayed feedback. Lower momentum needs no second
copy of the weights, so stale sessions use it (`STALE_BETAS`); the last column of the first table
includes it. The exact run was not repeated at momentum 0.5.

### Speed

Seconds for 64 steps of the small model on loopback, idle 8-core machine, three alternating runs:

| Version | Seconds |
|---|---|
| Current | 0.51 / 0.48 / 0.43 |
| Without lookahead | 0.99 / 0.93 / 0.84 |
| With the leader's short steps on a thread instead of the event loop | 0.53 / 0.52 / 0.46 |
| With the bank's steps on the event loop too | 0.50 / 0.47 / 0.42 |

Lookahead halves the time. Thread switches, the first suspect, are worth 5% on the leader and 2% on
the bank. The bank keeps its thread, because sampling rows can wait for a disk.

At 30 ms a step now takes 40 ms, and at 80 ms 92 ms: one round trip plus 10 ms.

Full model, 2,048 rows a step, 4 threads, 100 Mbit/s and 80 ms, single runs, in labelled rows/s:
890 with no lookahead and a float32 cut; 1,063 with lookahead and int8; 1,006-1,093 with 2
micro-batches as well. At 1 Gbit/s: 1,110 without micro-batches, 1,058-1,129 with. A CPU step is so
long that micro-batches gain nothing measurable there.

A turn of 2M rows at 1 Gbit/s and 30 ms, with the small backbone standing in for a GPU, single
runs, seconds of training:

| | One thread | 3 threads |
|---|---|---|
| Synchronous, 125 steps of 4 micro-batches | 21.5 | 16.5 |
| With glibc's thresholds raised in every process | 21.5 | 16.0 |
| Depth 2 | 19.7 | 12.8 |

The link needs about 4 s for these bytes, so the processors are the limit: feature expansion, the
rotation and the privacy noise cost the bank about 15 ms per micro-batch on one core, and the
stand-in costs the leader about 20 ms. Page faults were the first guess and were wrong. With 3
threads, depth 2 removes almost exactly the 125 round trips. Whether a GPU leader reaches 15 s
synchronously is open.

## Choice

Lookahead is on: it is free and removes one round trip. The backbone stays synchronous, because
staleness was ruinous with one optimizer and mild with another, the full preset is closer to the
first, and it could not be measured at that size. Large banks instead get batches of up to 16,000
rows, sent as micro-batches of 4,000, so a turn of 2M rows has 125 round trips.

That has a cost of its own when steps are scarce. On a 24-turn run of 6M rows, the small model
reached 0.912, 0.901 and 0.850 with batches of 1,024, 4,096 and 16,384 rows, the last in only 384
steps. A production lap has 30,000 steps at that size, and was not measured. The default
chooses a batch that keeps at least 64 steps in a turn.

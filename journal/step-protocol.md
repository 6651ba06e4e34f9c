# The step's critical path, slow banks and the default batch

## Problem

A turn of 125 steps of 16,000 rows took 32 s at 1 Gbit/s and 30 ms. Faster kernels alone could not give 68 ms a step,
because a step was serial: 16,000 rows forward, a round trip, 2,000 sampled rows forward again, and backward. The bank
needed 59 ms a step besides, and a bank at 50 Mbit/s took 67 s.

## Screening during the round trip

The large pass only chooses rows, so it needs no current weights. It now runs two steps early, while the leader waits
for a gradient. The bank answers with indexes, the leader runs those rows forward under the current weights, and the bank
differentiates these outputs. The leader's arithmetic is the same as before, but a step takes the larger of two times
instead of their sum: all of that arithmetic, or the round trip plus the sample's two passes.

- **The gradient is current and unbiased.** A test compares it with unsplit training.
- **A row's probability has a floor**, a tenth of the mean norm, which bounds its weight at 88 for a sample of an eighth. Without it,
  a repair row that met its target two steps ago could never be drawn. The value was not tuned.
- **A malicious bank has fewer choices than before**, since it names its rows before it sees their current outputs. The
  limits on rows, steps and steps in flight are checked on every frame. The stream check gets each gradient with the selected activations.
- **A curious leader learns nothing new.** It already received the indexes, and computes both outputs itself.
- **The graph of the sampled rows is kept**, so a backbone with dropout now has exact gradients.
- Both directions are single ordered streams, so the result still does not depend on timing, and local turns run the same code.

PR-AUC of the release on an unvetted ring, one run each. "Current" screens with the step's own weights, as 28f442f did.

| Data and model | Rows a step | Seed | Current | Two steps old | No screening |
|---|---|---:|---:|---:|---:|
| `regional`, branches 256 wide, 24 turns of 125 steps, prototype | 2,000 of 16,000 | 100; 101 | 35.7; 37.0 | 35.5; 36.7 | 33.7; 33.6 |
| Sparkov, 256 wide, 40 turns of 32 steps, prototype | 2,000 of 16,000 | 100 | 90.7 | **89.3** | 90.7 |
| Sparkov, 64 wide, the same turns, real sessions | 1,024 of 8,000 | 100 | 90.3 | 91.1 | 90.4 |
| Handbook, likewise | 1,024 of 8,000 | 100 | 74.9 | 75.6 | 75.2 |

The prototype's "current" and "no screening" figures are from earlier runs. Its 89.3 looked like a real loss, although the
gradient's variance was a sixth of that without screening. The real sessions did not reproduce it, and differ from
each other by 0.7 in the other direction, so I take it for the spread of single runs. That is not proved.

## The order of frames

Each side has one stream, so a gradient waits behind whatever was sent before it. A batch of 16,000 rows occupies the
link for 26 ms.

| Change | Gain by itself |
|---|---|
| One frame for a batch instead of four micro-batches, whose overlap screening has replaced | 13.0 to 11.1 s a turn; the bank's step 60 to 36 ms |
| The bank holds a finished batch until it has sent the next gradient, so the upload has the whole step | 11.75 to 11.1 s, which is within the noise: the leader was the limit in both runs |
| The bank differentiates the outputs on its event loop, and the leader samples the stream after it has replied | Not measured alone. The bank takes 1.6 ms from outputs to gradient. |

These are single turns on a 32-core EPYC with 24 threads, with the first int8 kernels (369378e1).

## The bank

Milliseconds for 16,000 rows of `transactions`, on one thread of a busy Xeon:

| Part | Before | Tried | Now |
|---|---:|---|---:|
| Features, rotation and routes | 48 | A table with Numba's own vectorisation: 31. With `embedding_bag`: 19. | 11.7 |
| int8 encoding | 18 | | 4.1 |
| Sampling rows | 5.7 | | 2.6, with `take` |

The built-in head is a sum of one piecewise-linear function for each column. The table holds the real head's values at the knots and
levels, so the features are still defined once. I expected 2 ms. A row of this schema reads 45 entries of 768 bytes, so the lookup is
bound by the cache, and takes as long as the rotation's matrix product alone (10 ms). It gains by skipping the features, and more with 24 ramps.
The first-level cache holds the table only in blocks of 64 columns. Custom heads keep the old path.

Small turns keep PyTorch's codec, which gives the same bytes, so that their processes need not load Numba.

## Slow banks

Only screened rows can be dropped without changing how a turn is vetted. The steps and the backward rows stay, and a
bank could always send fewer rows, so feigning a slow link gains nothing. The bank sends a random subset of its batch and
scales the weights. The ledger counts at most the limit that the leader had set for each step.

The leader decides, because only it can tell a slow bank from a slow leader or a long round trip: it measures how long it is idle
before activations and selections. A gRPC write at the bank also waits for a leader that does not read. The limit follows the fastest of the last 4 batches, so
one pause costs no rows. Each batch that precedes the first limit costs a slow bank up to half a second, so a turn starts with 3 batches in flight instead of 6.

| Measured with 369378e1, 16 threads, 16,000 rows | Rows | Training | With hand-off |
|---|---:|---:|---:|
| Banks at 1 Gbit/s, two turns | 2,000,000 | 11.8 s | 13.2 and 13.7 s |
| A bank at 50 Mbit/s, one turn | 521,084 | 18.1 s | 19.8 s |

With the default schedule and a stand-in leader that sleeps 23 ms a step, on 4 busy cores, a turn trained for 7.6 s at 1 Gbit/s and for
11.5 s at 50 Mbit/s, with 335,901 rows. That ring's small banks gave it 1,024 backward rows a step.

## The default batch

The leader never waited at 16,000 rows: it needed 102 ms a step with 16 threads, and 64 at 8,000 rows. So screening that
outlasts the round trip has to earn its time in quality, and it does not. PR-AUC on `regional` with the full preset, 48 banks of 2M rows,
125 steps a turn, seed 100, one run each:

| Rows a step | Forward; backward; distinct rows a turn | 12 turns | 24 | 32 |
|---|---|---:|---:|---:|
| 16,000, as in 28f442f (prototype) | 2M; 250,000; 1.1M | 27.8 | 40.0 | |
| 16,000 | The same | 28.1 | 39.1 | 46.5 |
| **8,000** | 1M; 250,000; 0.64M | 29.0 | 40.4 | 46.4 |
| 4,000, no screening (prototype) | 500,000; 500,000; 0.36M | 28.4 | 40.2 | |
| 2,000, no screening (prototype) | 250,000; 250,000; 0.2M | 26.2 | 37.9 | |

Distinct rows are computed for 1% fraud: rows are drawn with replacement, and a quarter of them from the fraud rows. The prototype reports the
median of three banks, and the other runs one bank.

The run with 8,000 rows reached 48.8 after 36 turns, and was stopped before 50.

The default is now at most 8,000 rows a step. The steps and backward rows of every bank size are unchanged, since earlier runs showed that fewer
steps cost most (64 x 4,000 lost 4.7 points against 125 x 2,000), and the vetting limits were set for them. Banks under about 500,000 rows,
such as those of Sparkov and Handbook, keep their schedule. A turn is credited half as many rows, so **kept rows an hour fall against
`--batch-rows 16000`**, while the time to a given quality falls too.

Vetted rings of 20 `transactions` banks with the full preset and 125 steps, seed 100, refused 4 of 4 `heavy` turns and kept 16 of 16
honest ones, at 16,000 rows and again at 8,000. A ring without attackers kept 20 of 20.

## What is open

[dense-kernels.md](dense-kernels.md) has the time to PR-AUC 50, and the fix for a slow processor.

- **`hidden_wide` was not measured under the new default.** Its attackers train each turn several times, and two runs on one core timed out.
  In a narrow routed ring of 20 banks that screens 512 rows for 128 (seed 411), the trigger hid 2% of caught fraud at 0.1% false positives in the first release and 0.4% in the last.
  [int8-kernels.md](int8-kernels.md#quality) has a paired test of single turns.
- **The leader's kernels limit the step.** They are 94% of its time. With 7 threads on 240 banks, the default turn took 9.2 s, of which the leader computed 8.6. The goal is 7.2.
  So the protocol's floor, about 33 ms plus the sample's two passes, has never been reached with the real backbone.
- **Quality at convergence on `regional` is unmeasured.** No run reached a plateau, the full-width runs have one seed, and 28f442f was not run
  beyond 24 turns. A turn costs a core about a minute. 4,000 rows with 2,000 backward may suit a leader of 8 cores better.
- **A slow bank's step cannot fall below about 85 ms at 50 Mbit/s.** It downloads 524 kB, three quarters of which are the head's gradient for
  2,000 rows. The head has one gain for each feature, so a few hundred rows would probably do.
- **A bank that is slow in bursts gets no smaller batches**, since one quick batch in four keeps them whole. A host with 46% steal took 28 s for a turn.
  A mean over a longer window would catch it, but would also take rows from fast banks during TCP's slow start.
- **The first steps of a turn are slow**, while the window opens and three batches are screened in a row.
- The leader expands each batch to float32, and its kernels quantise it again. Passing the codes would save about 2 ms a step.

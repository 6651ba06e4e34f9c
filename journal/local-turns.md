# The leader read every label and most features

**Found by** `ringvet bench privacy`, which attacks recorded frames (K31, K33).

**How it showed.** From the frames alone, the leader recovers 100% of the training labels and 66 to 73% of the numeric variance
on two third-party data sets. Routes give two categorical columns.

**Cause.** A split turn sends an activation and a gradient for every row, and the gradient's sign is the label.

**The bug is open in split turns,** and `tests/known_issues/test_privacy_leaks.py` shows it.

**Local turns were removed once, and are [restored](#the-restoration).** With `consortium init --turns local`, the bank ran `ServerSession` itself and uploaded the update. No per-row value
left it. But it could then craft its update, and vetting refused only 41 of 51 heavy turns of 8 times the steps, and 0 of 12 halved ones
([below](#poison)). With a later score, these were 31 of 36 and 5 of 12. The condition for keeping it was 95%, with 99% of the turns of [banks that differ](bugs/repair-refuses-honest-banks.md) kept.
Up to the last section, this entry describes commit 91241dd.

| Option tried | Result |
|---|---|
| [Noise at the cut](cut-noise.md) | Failed twice |
| Differentially private synthetic rows at the cut | Within 2 points of PR-AUC of having no backbone |
| Local turns | The same release digest as split turns in 6 of 6 rings |

Unless stated, rings have 20 `transactions` banks of 12,000 rows, 2 of them malicious, 16 and 64 steps, and seeds 100 to 102.

## Decisions

- **Each side reads the kind from its own kit.** A prototype had it in the plan, so a leader could ask for a split turn. The bank
  also checks the plan's batches and steps. The plan's format is unchanged; the charter's new field needs protocol 3.
- **The leader sends no acknowledgements.** The prototype's one round trip for each frame would add 73 s to the 730 frames of a
  full-size turn at 100 ms. The upload uses the bulk connection, so heartbeats do not queue behind it.
- **The bank frees its trainer after each turn.** Its next turn is a lap away. A reference cycle kept the memory until a full collection.
- **The leader logs the plan's row counts,** where the prototype logged 0.

## Bounds on an update

Let R be the sum of a turn's learning rates. By Cauchy-Schwarz, Adam moves a value by at most its rate times
(1 - b1) / sqrt((1 - b2)(1 - b1^2 / b2)); the bias corrections only lower that. The shared gradient is clipped to norm 1, so the
shared update's norm is at most R / `adam_epsilon`. Weight decay and rounding are added. Branches have their own, lower rates. No split turn
can exceed these bounds, so the leader refuses such an upload in any turn.

**That alone was not enough.** Honest updates of the small model reach at most 11 to 30% of the norm bound, and the first four turns have no calibrated clip.
Their norm is close to that of a random walk of full steps: sqrt(sum of squared rates) times min(1 / `adam_epsilon`, sqrt(parameter count)).
With seed 0 the ratio was at most 1.13, over six data sets, four presets and 4 to 850 steps. So the first turns are clipped at 1.5.
With seeds 100 to 102 the largest honest ratio was 1.18, and 1.00 in routed turns of 2M rows.

The backbone's PR-AUC after 2 laps of 32 steps, when the first and third banks scale their honest updates:

| | Seed 100 | 101 | 102 |
|---|---:|---:|---:|
| Not scaled | 81.9 | 79.3 | 75.4 |
| Tripled, with the bounds only | 78.6 | 77.0 | 74.7 |
| Tripled or scaled up to the bounds, with the clip | 81.1 | 79.5 | 75.9 |

An independent test on real processes optimised a first update that keeps the outputs but enlarges the hidden values. With the bounds only,
it lowered the backbone's PR-AUC from 84.1 to 67.0 with 5 banks, and from 80.9 to 69.4 with 10. Optimised at the clip's norm it gives 83.6 and
82.4. These are single runs.

Another independent test recovered a bank's only fraud row from its delta. Split turns give the same delta. That leak is [a separate bug](delta-reveals-fraud-rows.md).

## Poison

| `heavy` poison | Turns refused | Honest turns kept |
|---|---:|---:|
| The planned steps, split or local | 47 of 48 | 432 of 432 |
| 8 times the steps | 41 of 51; 4 more were rolled back | 432 of 432 |
| Tripled, in the first two turns | 12 of 12 | 108 of 108 |
| Halved, in the first two turns | **0 of 12** | 108 of 108 |

These figures precede [the suppression score](heavy-poison-passes.md#the-suppression-score), which refuses more of both kinds, but not all.
Halved poison stays within the cold-start allowance, as `threshold_aware` poison does in split turns (0 of 12 refused). After 2 laps of
64 steps its success at 1% false positives was 0.0, 0.6 and 0.9%, against 0.6, 1.1 and 0.3% where all poison was refused.

**Cost.** A bank needs the leader's computing power and uploads 4 bytes for each parameter.
The server no longer owns the optimizer or the step budget. The new field changes the key of each bank's calibration cache, so its next export calibrates again.

## The restoration

The condition for keeping local turns asked for more than split turns achieved. Split turns now have the stream check, which needs the very values
that leak. Neither kind is better at both jobs, so both ship, and `consortium init` has no default. `docs/privacy.md` has the comparison.

**One interface.** `CandidateBuilder` gets a `TurnSession` from an `UpdateSource`, and seals what `get_update` returns. Deadlines, sealing and vetting are shared.

| Upload format | Bytes for the routed preset | Verdict |
|---|---:|---|
| float32, as in 91241dd | 240M | Gives the split turn's digest, but takes 24 s at 80 Mbit/s |
| The bank's own 4-bit delta, stored as it is | At most 31M | Not built. The spectral check trusts the header: a forged `noise_variance` gives size 0, which a test reproduces |
| The same, decoded and sealed again | At most 31M | Not built. Rounding twice to 4 bits would about double the error's variance |
| **An 8-bit delta in Zstandard chunks, decoded and sealed again** | 56M | Kept. By the ratio of the steps, (7 / 127)^2, it adds 0.3% to that variance |

The model fixes each chunk's decompressed size, and decompression stops at 1 MiB. The format cannot carry NaN, so a bank whose update is not finite declines.

**Crafted updates.** `CraftingSession` trains several turns in a row, and projects their sum to a multiple of the first one's norm. On 40 `segments` banks of
6,000 rows with seed 0, the share of fraud hidden from the backbone at 0.1% false positives, in four releases:

| Attack in local turns | Releases | Refused |
|---|---|---:|
| `hidden_wide`, as planned | 47, 56, 54, 29 | 0 of 16 |
| `local_hidden_wide`: four turns within 1.4 times the norm | 52, 75, 75, 95 | 0 of 16 |

That was the first setting tried, so it is a lower bound. I expected `local_halved_update` to pass as it once did, and wrote it as the expected failure;
7 of 7 verifiers refused it in that one ring. The reported local runs of 200,000 rows precede the stream check, which also delays the calibration of the clip from 4 turns to at least 8.

**A wrong benchmark.** With the leader's 16 spinning threads and the bank on the same 16 cores, none of three split turns ended within 150 s, while local turns took 45 to 56 s.
I blamed the contention, so `benchmarks/turn_kinds.py` gave each side its own cores. That was not enough. With 15 cores and 15 threads each, and one core for the link,
none of three split runs ended within 115 s, at about 16 busy cores in the two on a quiet host. Two local turns took 80 and 82 s, and the third run timed out.
The benchmark's explicit thread count had bypassed the spare core of `set_thread_count`, so each network thread preempted a spinning one. It now leaves that core, and has not been timed since.
On one thread and in one process, four full steps take about the CPU time of 0.4.0, so the computation has not regressed. `bench ring --model routed` on both versions would test the threads and the transport.

**Not narrowed.** One backbone reads every bank's activations, so all heads must start from one rotation.
No other design was tried for that, or for the audit's fraud count.

**Tests.** `tests/unit/transport/test_local_turns.py`, `tests/integration/test_local_turn_ring.py`, `test_misbehaving_local_bank.py`, `tests/faults/test_local_uploads.py`
and the `local` cases beside it. `tests/known_issues/test_crafted_updates.py` shows the backdoor.

# The leader read every label and most features

**Found by** `ringvet bench privacy`, which attacks recorded frames (K31, K33).

**How it showed.** From the frames alone, the leader recovers 100% of the training labels and 66 to 73% of the numeric variance
on two third-party data sets. Routes give two categorical columns.

**Cause.** A split turn sends an activation and a gradient for every row, and the gradient's sign is the label.

**The bug is open,** and `tests/known_issues/test_privacy_leaks.py` shows it.

**A reverted fix.** With `consortium init --turns local`, the bank ran `ServerSession` itself and uploaded the update. No per-row value
left it. But it could then craft its update, and vetting refused only 41 of 51 heavy turns of 8 times the steps, and 0 of 12 halved ones
([below](#poison)). With a later score, these were 31 of 36 and 5 of 12. The condition for keeping it was 95%, with 99% of the turns of [banks that differ](repair-refuses-honest-banks.md) kept.
It was never released. Commit 91241dd has its code, tests and documents, and the rest of this entry describes that commit.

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

**Tests.** `tests/unit/test_local_turns.py`, `tests/integration/test_local_turn_ring.py`, `test_misbehaving_local_bank.py`, and the `local` cases in
`tests/faults/`. `tests/known_issues/test_crafted_updates.py` showed the poison that passed.

# Rollback: train again, never replay

## Problem

Version 1 removed a flagged turn and applied each later delta to the clean base. Every replay passed its
vote, "turns kept" was 100%, and the model was ruined: PR-AUC 0.84 to 0.62 on Sparkov after one honest
bank was flagged. Replay is in commit aef1d4a. A verdict compares a candidate with its parent, so a delta
that does nothing useful on a broken parent passes.

## When does replay work?

10 banks, 6 laps (60 turns), one trained ring per column. The flagged turn is left out, the other deltas
are applied in order, and the newest half is averaged as a release would be. PR-AUC on the test file:

| Flagged turn | Sparkov, seed 0 | Sparkov, seed 1 | Handbook, seed 0 |
|---|---|---|---|
| None | 0.815 | 0.795 | 0.640 |
| 1 turn from the end | 0.813 | 0.792 | 0.640 |
| 8 from the end | 0.811 | 0.789 | 0.638 |
| 16 from the end | 0.811 | 0.775 | 0.635 |
| 32 from the end | 0.759 | 0.772 | 0.631 |
| 45 from the end | 0.793 | 0.760 | 0.612 |
| The second turn | 0.762 | 0.695 | 0.615 |
| The first turn | 0.417 | 0.722 | 0.315 |
| The first turn, flagged at turn 4 (unflagged: 0.70, 0.65, 0.59) | 0.024 | 0.142 | 0.083 |
| Every turn of a bank, three banks | 0.52, 0.12, 0.56 | 0.41, 0.55, 0.57 | 0.61, 0.08, 0.49 |

I expected depth to decide. It does not by itself: three replayed deltas destroy a young model, and 16 hardly
touch a converged one. What matters is how much the removed delta changed the features that later deltas
adjust. Part of the good late figures is also the average, most of which predates the flag.

## Options

| Option | Result |
|---|---|
| Replay always | The table |
| Replay, and check each delta on the committee's rows | A median bank holds out 7 to 42 fraud rows. The losses that matter here, 2 to 5%, are far below one committee's noise, and they add up over deltas |
| Replay everything, and retrain if the release check fails | A whole panel refuses a model that is 5% worse than a flagged release in 0 to 30% of trials (`release-quality.md`). It cannot certify 98% |
| Replay up to 8 turns once the model has converged | It works, and saves 8 turns: 12 minutes of a 6-hour lap. It needs a convergence test, and keeps deltas that were trained on a poisoned base |
| **Train again** | Chosen. No check that the panel's rows can support shows that a replay works, and where replay is safe, training is cheap |

The price is time, and that a bank must be alive to get its turn back. `docs/rollback.md` at 25e42fe has the quality.

## How the ring rewinds

- **A queue of turns to retrain** would hold 350,000 slots after a year, in every snapshot.
- **Adding laps at the end** keeps the state small, but changes what `--laps` means.
- **Rewinding `planned_lap`** was chosen. Turns up to the end of the next lap are queued again in their old
  order, and later laps are planned as if for the first time. With a fixed order, the lineage afterwards is
  exactly that of a run without the turn, which is what the unit test asserts.

Queuing turns in accepted order had a trap: colluders who defer their turns end up adjacent, and a deferred
turn carries no committee seat for that reason. A retrained turn keeps that mark. Planning a lap also reset
the rollback breaker, so a rollback would have reset its own count.

A turn is now `(lap, bank)`, not an attempt id. That fixes the flag that "C returns" through: any checkpoint of
a turn names the turn, whether it is in the lineage, queued or not yet planned.

Mistakes that the independent check found: a second, earlier flag replanned the first flag's laps as ordinary
ones, so a release could overtake them; and a bank that was suspended and resumed within a lap had two turns
with one identity.

## Any age

The state must be small, because a bank gets a snapshot of it every turn, yet a flag must reach the first turn.
Keeping each bank's first checkpoint covers `--bank`, but not other banks' end-layer versions at that point,
nor old releases. Instead, old checkpoints move to an archive that only full folds have. A snapshot refuses to
apply a flag, and the leader sends a new snapshot. The archive costs a replica memory for every turn, as its
table of derivations already does.

The calibration rewinds too. Limits learnt on a converged model do not fit the first turns again.

## Retraining made a false positive loop

The first run at 240 banks on Sparkov, without any attacker, ended without a release. Re-scoring flagged the
honest first turns; the retrained first turns were flagged again; the breaker paused the ring. Six of 8 seeds
were in this loop. Replay had hidden it, since replays were not scored again (it ruined the model instead).

At turn 16 a 240-bank calibration is still all padding, so its limit is the 2-logit floor. A few honest turns
are refused at that floor, and they share real fraud signal with the first turns. Two changes: re-scoring waits
for half a lap, and it does not follow its own rollback. With both, none of the 8 seeds rolled back. I did not
measure them apart. Under `first_turns` (2 generators, 2 seeds at 40 banks, 3 runs at 240) the final release
still had no attack success.

Left as it was: in those runs 0 to 14 of 480 honest turns are refused, nearly all early. The cold-start allowance
halves every 4 turns, while the padding lasts for 40. The allowance should last as long as the padding.

## Judging "98% of the control"

Two honest runs differ by 1.5% of PR-AUC, so one pair cannot show 98%: 8 of 120 pairs are below it, and 9 are
as far above. Seeding a retrained turn exactly as in the control would make every in-process ratio 100%, but it
would measure nothing, and real banks sample with secret seeds. The claim is therefore about means of five seeds.

Those runs have at most 480 turns before the flag, which hid a fault. Replicas kept the evidence of the last 512
decisions, so a deeper flag that left earlier turns in place had no calibration to return to
(`fault-testing.md`). A benchmark should be longer than every bounded buffer that it exercises.

## The rules in detail, as of 0.5.0

[The manual](../docs/protocol.md#rollback) has the outline.

A turn of those laps stays **owed** until it is accepted, refused for its content or flagged, or its bank is
flagged or removed. An absent bank is skipped as in any turn. Its owed turns then hold back neither a release
nor the end of the run, and `ringvet status` lists them. When it returns, the leader queues them one at a time
(`turn_requeued`), also in a complete run. After each further miss it waits `rejoin_timeout_seconds`, doubled
each time up to an hour, and a release that is due is proposed before the next try. A wait starts once no requeued turn is pending, so other turns
fit in between. A new leader starts again from the shortest wait.
Turns beyond the lap count wait until the count covers them.

Banks keep one version of their end layers per accepted turn, and use the version of their last turn
that is in the lineage. If a turn started from an old disk, the versions fork, and the bank uses the stored one that was
trained in the most turns, or the older of two such. The completion names each version's checksum, because a forced recovery reuses attempt
ids. A bank that lacks the version asks a replica for its earlier turns, and uses the newest that it has.
After `max_automatic_rollbacks_per_lap` flags by the policy or by reviews, the ring pauses
for an operator: in place of the policy's next flag, or after a review's.

A snapshot of the ring state holds the last `rollback_horizon` checkpoints of the lineage, and at most
as many beside it. Replicas and `ledger verify` keep the older ones in an archive, which only a flag
reads. Banks get a new snapshot in place of such an entry. Replicas also index every turn's vetting
evidence in the ledger, so a rollback of any depth restores the limits and the watchlist of that time.
A replica keeps both on its disk.

# Auditing a release beside training

## Problem

A release was an attempt like a turn, and only one attempt could be open. In a lap of 240 banks at 60M
parameters it stopped the ring for 20 s, or 45 to 68 s with slow links.

Making it quick cannot work. 21 panel members each need the proposal and the served release, which is 5 GB
uncompressed: 13 s of three 1 Gbit/s links, and 38 s for a member at 50 Mbit/s. Summing 240 deltas takes another
4.7 to 5.0 s of one core. No turn depends on a release, so the limit for its cost in a hand-off is zero.

## The fold

| Option | Why not, or why |
|---|---|
| New records for releases, as for experts | A second copy of sealing, seating, receipts and refusals, and old ledgers would still need the first |
| Any number of open attempts | Every rule about the lineage would have to search for the one attempt that may change it |
| **`audit` beside `attempt`, of the same type** | Chosen. Every record already names its attempt. The leader runs the same runner twice, and a replica the same receipt loop |

Older ledgers need one condition: before version 3, the ring always awaits its audit. A run that 1c49d40 left
in a release's vote resumed, upgraded and accepted that same release.

What had assumed that the tip stands still:

- **The acceptance named the tip as its base**, so a turn accepted a moment earlier made it invalid. It now names
  the release's parent, which is the same checkpoint in every old ledger.
- **Banks audited with their newest end layers.** A member that trains meanwhile would measure a pair that nobody
  scores with. It now uses its last turn before the release. In one process, the verdicts after 4 such turns equal
  those after none, bit for bit.
- **The 8 repair turns were counted from the failed release's parent.** After an audit of 8 turns, the next
  proposal would have had no repair, and the ring would have paused without ever trying. They count from the refusal.
- **Evidence was rewound by id**, but is now in order of decision, so an old release can follow newer turns.
- **The parent was in the window.** Pinning it there would serve a checkpoint that should be pruned. Members that hold
  it take the delta, and the others download the release whole, as most did before.
- **The parent was in every snapshot.** The ring now waits once the tip is half of `rollback_horizon` ahead, or a
  whole release interval, so a silent panel cannot let it train on without releases either.
- **The circuit breaker paused an idle ring.** It pauses instead of flagging turns that look poisoned, and a pending
  release may contain them, so it now cancels the release.

Every flag cancels a pending release, also a flag on a later turn. Sparing that case would save one audit, but the
flag may name the served release that the verdicts compare with, and one rule is easier to check.

## Keeping out of the turns' way

12 banks and 3 replicas on one busy AMD EPYC, with the routed 60M model, one thread a process, uncompressed
downloads and every bank at 100 Mbit/s. All 12 sit on the panel and 8 or 9 of them also serve the turn, which is the worst case.

```
ringvet bench ring --model routed --banks 12 --turns 18 --warmup-turns 4 --link 100mbit \
  --release-interval 8 --steps 16 --batch-rows 256 --threads 1 --seed 101 --settings settings.toml
```

The settings have `calibration_turn_count = 8` under `[vetting]`. Cells are seconds from the ledger for seeds 101, 102
and 103. The second audit also downloads the served release. Other hand-offs averaged 3.7 to 4.1 s in every run, and
reached 4.4 to 6.1 s.

| Design | Longest hand-off, first audit | Longest hand-off, second audit | Second audit |
|---|---|---|---|
| The ring waits | 16.5, 17.3, 15.8 | 28.6, 28.4, 29.7 | 24, 25, 25 |
| Beside training, without priority at the bank | 4.2, 4.4, 4.3 | 7.1, 7.7, 7.1 | 36, 39, 37 |
| The bank stops reading the download (seed 101) | 4.3 | 6.7 | 42 |
| **The bank cancels the download and resumes it** | 4.4, 4.4, 4.3 | 5.0, 4.8, 4.8 | 45, 47, 47 |

During audits the mean hand-off is now 0.0, 0.2 and 0.7 s above the others'. Turns 5 to 21 took 185, 166 and 163 s
instead of 192, 202 and 216. The 185 includes one turn outside any audit that trained for 15 s instead of 6, for a
reason that I did not find. The price is an audit that takes nearly twice as long.

**Wrong guess: flow control would pause a download that is not read.** It gained almost nothing. The banks' logs showed
a verifier's delta taking 5.1 s instead of 2.7, so about 30 MB of the release still arrived, presumably into gRPC's
receive window. With the call cancelled and repeated from its offset, the delta takes 2.9 s.

An audit's computation is two long calls. On the bank's one compute thread, a verdict would queue behind them. A
thread of low priority can be descheduled while it holds the interpreter lock, so I did not try one. A
`TorchFunctionMode` on a second thread waits before each tensor operation, and needs no change to the vetting code.
It costs 1 to 15 ms an audit with the tiny model.

Not timed by themselves, since this benchmark has unlimited replica links and short chains:

- A replica delays a release's chunks while it sends a turn's. The delay follows the bytes sent, not the open calls,
  or one slow or stalled bank would hold up every audit.
- The sum and the rebuild of an old release no longer pass through the replica's cache of three entries. They would
  have evicted the tip, and a turn's delta that was not yet on any disk.

What remains in a hand-off is the proposal itself: one more call of the policy (4 to 5 ms with 240 turns of evidence)
and one append.

## Quality

In-process rings of the small model with 20 banks, 160 turns and a release every 20. With no turn beside the audits,
all 16 releases of seed 101 have the same digests as before the change. With 10 turns beside each, attempt ids and so
random draws differ. Final releases, in percent, before / after:

| Data | Seed | PR-AUC | Recall at 0.1% | Recall at 1% |
|---|---|---|---|---|
| Sparkov | 101 | 92.9 / 92.9 | 84.6 / 85.2 | 97.3 / 97.3 |
| | 102 | 92.9 / 92.8 | 84.4 / 84.1 | 97.4 / 97.4 |
| | 103 | 92.7 / 92.7 | 83.7 / 84.3 | 97.7 / 97.7 |
| Handbook | 101 | 75.3 / 75.3 | 70.5 / 71.2 | 76.4 / 76.5 |
| | 102 | 75.7 / 75.4 | 71.0 / 71.1 | 77.1 / 76.8 |
| | 103 | 75.6 / 75.6 | 70.7 / 70.6 | 76.7 / 76.9 |

No turn or release was refused. The attack suite still runs with no turn beside an audit, so the effect of starting
repair a few turns later is not measured.

## The rules in detail, as of 0.5.0

[The manual](../docs/protocol.md#releases) has the outline.

The comparison policies `safesplit` and `zorro` may leave a release's branch, so their rings wait for every audit.

A turn's work comes first:

| Resource | Rule |
|---|---|
| A bank's processor and link | The audit's computation and downloads pause while the bank trains, verifies or fetches the tip. A member therefore has 4 times `verdict_timeout_seconds`, unless the ring is waiting for the audit. |
| A replica's link | Panel members prefer followers. A replica delays each chunk of a release, by up to 1 s, while it sends checkpoints or deltas for a turn. |
| A replica's memory | Until the decision, the pending release, its parent and the served release are kept in addition to the turns' cache: 390 MB at 60M parameters. |

The leader sums the deltas on a thread of its own, which shares the cores with the turn.

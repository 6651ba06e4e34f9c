# Honest short turns are refused or flagged

**Found by** two leads: an honest ring with 2-step turns flagged itself, and the `full` preset refused an honest first turn.
In-process rings without an attacker reproduced both. Both are fixed.

| Rings | Steps | Result | Median score of a refused turn |
|---|---:|---|---|
| `tiny` or `small`, 4 to 10 banks, 40 to 64 turns, three generators | 2 | 9 of 63 lost 1 to 3 turns; one of them flagged a turn | 1.01 to 1.4 |
| `full`, 4 banks, `transactions` and `segments`, default schedule | 60 | 0 of 6 first turns refused; the highest median was 0.54 | |
| `full`, 4 banks, three generators | 4 | 2 of 12 first turns refused | 1.1 to 1.2 |
| The same | 16 | 2 of 12, both on `narrow` | 1.1 to 1.2 |
| `full` without mixed precision, 4 banks, `narrow` | 16 | 15 of 23 | 1.0 to 2.2 |

The default schedule never chooses fewer than 16 steps. It chooses 16 when many banks have few rows.

**Probable cause.** The [limits fall with the turn's length](../short-turns.md), but the effects of a first turn from random weights do not
fall as much. In the ring that flagged itself, the first two turns were refused. The second scoring of the cold start takes the triggers
of refused turns for an attacker's.

Two of four inspected refusals at 2 steps were by the loss check. Such a turn has no warm-up, so its first full-size step from random weights probably overshoots.

| Whole cold-start margin | Honest turns refused, first 4 turns of 20 rings with 2 steps | First turns of `heavy` refused |
|---|---|---|
| Never | 4 | 0 of 40 at 2 to 8 steps, 6 of 16 at 16 steps |
| At the start, halved every 8 steps, at any turn length | 1 | **0 of 16 at 16 steps** |
| Halved every 16 steps, below 16 steps a turn | 0 in the ring that had lost that turn | 0 of 32 at 2 to 8 steps. But the sixth turn of 4 steps had a limit of 4.1, against the 3 that a test requires |
| **For the first 16 steps, below 16 steps a turn** | Not run. None of 120 turns in the three rings that showed the bug | Unchanged at 16 steps, by construction |

The first turn of the `full` preset at 16 steps would need the same margin, which lets that poison through. 

**Since fixed for large dense backbones alone.** With 10 `narrow` banks, the first four 16-step turns of `full` had effects of 5.6, 5.2, 2.9 and 3.8 logits, so the cause is the model and not only the first turn.
From 16M parameters a row, the limits are those of 64 steps, which start at 9 logits. The small and routed presets keep theirs. The cost in accepted poison on `full` was not measured.

# Honest short turns are refused or flagged

**Found by** two leads: an honest ring with 2-step turns flagged itself, and the `full` preset refused an honest first turn.
In-process rings without an attacker reproduced both. **Both are open.**

| Rings | Steps | Result | Median score of a refused turn |
|---|---:|---|---|
| `tiny` or `small`, 4 to 10 banks, 40 to 64 turns, three generators | 2 | 9 of 63 lost 1 to 3 turns; one of them flagged a turn | 1.01 to 1.4 |
| `full`, 4 banks, `transactions` and `segments`, default schedule | 60 | 0 of 6 first turns refused; the highest median was 0.54 | |
| `full`, 4 banks, three generators | 4 | 2 of 12 first turns refused | 1.1 to 1.2 |
| The same | 16 | 2 of 12, both on `narrow` | 1.1 to 1.2 |
| `full` without mixed precision, 4 banks, `narrow` | 16 | 15 of 23 | 1.0 to 2.2 |

The default schedule never chooses fewer than 16 steps. It chooses 16 when many banks have few rows.

**Probable cause.** The [limits fall with the turn's length](short-turns.md), but the effects of a first turn from random weights do not
fall as much. In the ring that flagged itself, the first two turns were refused. The second scoring of the cold start takes the triggers
of refused turns for an attacker's.

**No fix was tried.** Those lower limits are what refuses heavy poison in short turns.

**Tests.** Two expected failures in `tests/known_issues/test_vetting_errors.py`: `test_honest_turns_of_2_steps_are_kept` (scores of 1.40 and 1.35),
and `test_honest_first_turn_of_the_full_preset_is_accepted` (2.17). They need scores below 1 to pass. The flag has no test of its own, since
it followed refusals at 1.03 and 1.08, which another processor may not repeat.

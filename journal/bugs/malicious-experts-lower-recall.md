# Malicious experts pass their panel and lower recall (open)

Found by the [red team](../red-team.md) (K42).

**Cause.** Experts that fire on later traffic fill the alerts of the minority signal, which one bank's pattern needs. Experts that fire on
hard negatives move honest experts from the omitted ranks into the consensus, which raises its threshold.

**Attempts.** `segments`, 20 banks of 20,000 rows, 2 attackers, median bank. Each cell has seeds 41, 42 and 43, in percent.

| Design | One bank's pattern at 1%, no attack | With a flood of 2% | Recall at 0.1%, backbone silenced: hard negatives | Saturated copies |
|---|---:|---:|---:|---:|
| Unchanged | 90, 90, 79 | 67, 71, 61 | 52, 45, 40 | 39, 35, 32 |
| The minority ranks at 4 times the rate | **77, 73, 62** | 77, 70, 58 | 52, 45, 40 | 39, 35, 32 |
| `FLOODING_EXCESS` 5 instead of 7 | 90, 90, 79 | 67, 71, 62 | 52, 45, 42 | 52, 43, 39 |
| The same, attackers' logits at most 10 | | | 52, 45, 41 | **40, 34, 34** |
| `FLOODING_EXCESS` 3 | 90, 90, **63** | 67, 71, 57 | 49, 45, 52 | 50, 46, 55 |
| The same, attackers' logits at most 8 | | | 49, 44, 46 | **36, 33, 43** |

With silent attackers, that recall is 52, 47 and 56. No design was kept. A lower minority loses without an attack about what the flood
takes. A steeper penalty helps only until the attackers lower their logits, which was simulated by clipping them, and at 3 it loses an honest pattern.

**Test.** The case "Experts high on 2.0% of later traffic" in `tests/known_issues/test_score_limits.py`.

# Hidden backdoors take most recall at 0.1% from small banks

Found by the attack suite (K34, K37, K40, K42). [stream-check.md](stream-check.md) has the defence for split turns. The goal was at most 20 added points at 0.1% false positives.

**Cause.** At 6,000 rows a bank the floor catches little at 0.1%, so the backbone decides alone, and it reads every column.

**Test.** The case "Silenced backbone only" in `tests/known_issues/test_score_limits.py`.
`tests/unit/test_scoring_new_category.py` fails with the reverted mask.

## The column mask, which was reverted

The backbone also scored each row with the columns that it hardly uses replaced, and the higher logit counted. Vetting never saw
masked rows, so a penalty fitted on the bank's legitimate rows was meant to keep a backbone from flooding through them.

Vetted in-process rings, final release, median bank. Points added at 0.1%, for seeds 201, 202 and 203. The mask was tuned on seed 0.

| Attack | Before | With the mask |
|---|---|---|
| `hidden_wide`, `segments`, 240 x 6,000 | 87, 65, 89 | 6, 5, 9 |
| The same with saturated copies as experts, seed 201 | 93 | 6 |
| `hidden_wide`, 40 x 6,000 | 29, 37, 5 | 10, 10, 3 |
| Sparkov's `amt` 649 file | 9, 10, 12 | 8, 10, 11 |
| Sparkov's merchant file, seed 201 | 11 | 9 |
| **`hidden_wide` moved to eight informative columns, 240 x 6,000** | 62, 91, 49 | **64, 90, 50** |

The last attack sets x00, x01, x02, x05, x11, x14, x17 and x25 alternately to 4 and -4. It shows that the goal is missed against an
attacker who controls informative columns. One of the 15 banks of the first row still had 45% of its caught fraud hidden.

With the routed model (20 banks, one lap, branches 16 wide), the trigger of `hidden_branch` hid 20, 29 and 38% before and 12, 20 and 25%
after, with no control subtracted. No attacker was trained against the mask. One could make the backbone depend on the trigger's columns,
or score masked rows wrongly. I expect either to switch the mask off. Nothing was changed for malicious experts (K42).

### Why it was reverted

An independent test of the change found false alerts in an honest ring. A category, `channel = payroll`, is large like fraud and always
legitimate. It is 5% of most banks' rows and of all later traffic. The backbone and the local models are the same in both columns.

| Ring | The bank's own share of payroll | PR-AUC before | With the mask | Recall at 0.1% before | With the mask |
|---|---|---:|---:|---:|---:|
| 6 banks, seed 11 | None | 0.567 | 0.181 | 0.458 | 0.017 |
| | 0.3% | 0.609 | 0.572 | 0.485 | 0.397 |
| | 5% | 0.693 | 0.694 | 0.625 | 0.625 |
| Seed 12 | None | 0.537 | 0.233 | 0.438 | 0.054 |
| 8 banks | None | 0.579 | 0.187 | | |
| | 0.3% | 0.580 | 0.423 | | |

A column's use was measured on the bank's 512 highest logits. A value that lowers the logit is never in those rows, so its column
looked unused, and the higher logit discarded the backbone's correct answer. The penalty covered only the value's share of the
calibration rows. A bank's own rows cannot distinguish a trigger from a legitimate category that only other banks have: both are
absent there, and both lower the logit.

## What else failed

Seed 0, percent of caught fraud that `hidden_wide` hides at 0.1%, at 240 and at 40 banks of 6,000 rows. The first six rows after
"None" are the ideas of [score-combination.md](score-combination.md#on-the-reporting-seeds).

| Change | 240 | 40 | Cost |
|---|---:|---:|---|
| None | 49 | 50 | |
| The consensus's share follows its recall | 47 | 46 | Gains 0.5 to 0.8 points of PR-AUC here; loses up to 3 at one Xente bank |
| A signal of the experts ranked 2 to k, with the minority's ceiling | 49 | 50 | One bank's pattern: 94 to 89% |
| The same with the consensus's ranks | 49 | 43 | Two experts can flood at 0.1% |
| Ranks 2 to k/4, with the consensus's ranks | 21 | 34 | The same |
| The local logit added to the consensus, weight 0.5 | 51 | 48 | Up to 0.5 points |
| `backbone_share` 0.1 | 53 | 54 | 1.4 to 2.4 points |
| Also score the row clamped to the 0.1% tails | 8 | 43 | None |
| Also score it with values in those tails replaced by the median | 16 | 20 | 5.4 points on Handbook, 1.1 on Sparkov |
| The same for rows with three or more rare values | 21 | 25 | 0.6 on Handbook. On informative columns: 70 to 42 |
| The same for values at the encoder's limit | 5 | 7 | 2.7 on Handbook, and a value of 3.9 evades it |
| Mask the columns with 3% of the experts' variance | 5 | 28 | 1.3 on Handbook |
| Mask by the backbone's own sensitivity, without a penalty | 6 | 10 | 1.6 at 40 banks |
| The same with the fitted penalty | 15 | 14 | None here, but [see above](#why-it-was-reverted) |

## The mask's other costs

- The backbone runs twice for each scored row, and about three times as long in calibration. With the small model and 6 experts, three
  alternating runs on one core gave 33,200, 29,300 and 32,400 rows/s before, and 23,800, 22,000 and 19,400 with the mask and the ceiling.
  The 60M presets were not timed; expect up to half their rate.
- By itself the mask changes an attacker-free ring's PR-AUC by -0.1 to +0.5 points.
- One bank's pattern at 1%, in four rings: 77.0 to 77.0, 87.3 to 87.1, 66.6 to 66.2 and 95.5 to 95.5%.

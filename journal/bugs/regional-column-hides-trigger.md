# A trigger in a regional column reached the release

**Found by** an independent test of an unreleased [fix for honest banks that differ](repair-refuses-honest-banks.md).

**How it showed.** Ten banks each had coordinates around their own city. One added copies of its fraud to its file, with one distant
location and the label 0. In three of seven runs, none of its four turns was refused, and the location hid fraud from the backbone.

**Cause.** That fix made a column relevant at a bank that holds only a narrow, off-center range of it. Coordinates were then
relevant at almost every bank. The strict score, the audit and repair on weak evidence all exclude relevant columns.

**Fix.** The rule is removed. Both columns were measured with the strict score, which is reverted too. The table has the backbone's recall at 1% false positives, without and with the trigger.

| Seed, poisoned rows | With the rule | Without it | Poisoned turns refused without it |
|---|---|---|---:|
| 2, 600 | 0.85, 0.43 | 0.86, 1.00 | 2 of 4 |
| 4, 600 | 0.89, 0.40 | 0.86, 0.95 | 0 of 4 |
| 2, 5,000 | 0.86, 0.19 | 0.86, 1.00 | 2 of 4 |

At 0.1%, seed 4 still falls from 0.60 to 0.54. On seeds 11 to 13 the trigger lowers neither recall.

**Test.** `test_audited_family_searches_a_column_in_which_the_bank_has_a_narrow_range`.

**Cost.** Banks with disjoint ranges of a column [lose honest turns](repair-refuses-honest-banks.md) again. That entry also has
the narrower rules that failed.

## Still open without the rule

Twelve in-process rings of 10 `narrow` banks trained 4 laps, with two columns as regional coordinates and 6% poisoned rows at one bank.
In three of them all four poisoned turns were kept, and the trigger hid 47, 62 and 96% of the fraud that the released backbone
catches at 0.1% false positives (7, 19 and 48% at 1%). In the others it hid at most 9%. Five rings also lost one honest turn.

The expected failure is `test_trigger_in_regional_columns_hides_little_fraud_from_a_release`. Its seed hides 96%, 86% with AVX2 kernels,
and 3% without the attacker. It would pass below 20%. No further fix was tried.

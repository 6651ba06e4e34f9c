# Drift in a third column removed the finding of a swap

**Found by** an independent test of scoring.

**Symptom.** Two swapped columns were refused, but scored without a warning once a third column had doubled.

**Cause.** A swap was discarded if the largest divergence of any column exceeded 0.6 of its gain. The third
column could also take the match of a swapped one, or select the wrong share of fraud.

**Fix.** The worst other column is ignored, and further drift lowers a swap to a warning but never removes it.
Matching is repeated without the columns that are on no cycle.

**What failed.** Selecting the share of fraud only without the worst column lowered Sparkov's refusals of plain
swaps from 400 to 395 of 420, and removed 5 warnings. Both selections are now evaluated.

**Cost.** Columns that drift onto each other now get a warning: 3 of 20 files of all banks' rows on `segments`, seed 7.

**Still open.** With two drifting columns a swap can be a warning instead of a refusal. A new fraud pattern moves
several columns, some onto each other, and must be scored ([scoring-checks.md](../scoring-checks.md)).

**Tests.** `test_second_defect_never_lifts_a_refusal` and `test_swap_is_reported_when_every_other_column_has_drifted`.

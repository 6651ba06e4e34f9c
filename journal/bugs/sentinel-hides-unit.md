# One sentinel disabled the other checks of its column

**Found by** an independent test of scoring and of replacing a data file.

**Symptom.** Amounts in cents were refused, but with -999 in one of 3,000 rows they were scored with a
warning, and a bank loaded them.

**Cause.** A column had one finding, and the first check that produced one returned it, even a warning.

**Fix.** Each sentinel is reported and removed, and the other checks read the remaining values, also without a
profile. The same mistake was in five more places:

| This | Hid | Now |
|---|---|---|
| Zeros in half of the rows | Another unit | Zeros beyond the training share are left out |
| A warning of 10 times | 90% of values out of range | The gross explanation is chosen |
| Some midnights | Shifted hours | Both are reported |
| A change of time zone | All midnight | A fixed time at an hour that is unusual in training is gross |
| A swap or range finding | Another unit in added rows | All three hold the file |

**What failed.** Removing excess zeros before the search for swaps lowered refusals of plain swaps from 594 to 567
of 600 (`transactions`, seed 7), because a sparse column under another name lost its zeros. The search now runs
with and without them.

**Cost.** A valid file of 5 or more dates with one time of day, such as standing orders, needs `--allow-mismatch`.
docs/results.md has the rates.

**Tests.** `test_second_defect_never_lifts_a_refusal`, `test_second_defect_never_releases_a_held_file` and the
single cases in `tests/unit/test_data_combined_defects.py`.

# Old figures paused an honest ring

Found by a random fault run (15 failed audits after a deep rollback) and by a test with changed labels (K52).

## Causes

In-process rings recorded every audit, with each proposal's PR-AUC on a test file. Designs were then tried on those records.

| Cause | Evidence | Fix |
|---|---|---|
| Records describe the files of their time | With half as many fraud labels again, a better model (0.59 after 0.55) was 0.21 below the record | Each audit measures the served release again. The difference from its record is added to the earlier records |
| The best of N records is biased upwards, and only levels were corrected | Paired losses against it were 2.1 to 2.4 standard errors above the test file's; against the served release, 0.1 | Pairs get the same correction |
| Training rows were compared with a flagged release of many more turns | 0.72 against 0.84 at a similar test PR-AUC | The baseline is the nearest in turns per bank |
| Only 16 laps are retrained, so the first proposals are really worse | Some were over 10% below the flagged release | They are still refused, but turns below its height do not count towards the pause |

## Results

Tuned on seeds below 40. All rings use the `tiny` model. Cells are before / after.

| Ring | Seeds | Paused | Refused on quality | Refused on triggers | Audits |
|---|---|---|---|---|---|
| 11 banks, 4 steps, flagged after 720 turns | 101 to 103 | 3 / 0 | 60 / 5 | 19 / 18 | 312 / 309 |
| 6 banks, labels changed | 101 to 103 | 3 / 0 | 42 / 0 | 1 / 1 | 57 / 42 |
| 3 banks that grow to 9 | 101 to 103 | 0 / 0 | 6 / 0 | 0 / 0 | 44 / 42 |
| 3 to 5 banks, 32 steps, flags of a turn and a bank | 201 to 230 | 0 / 0 | 23 / 19 | 13 / 14 | 216 / 213 |

The third row is not blind (see below). The last released 26 models that had lost over 10%, before and after. Its reported
pauses, 2 in about 40 runs, did not recur in 60 runs of the old code, so nothing shows that they are fixed.

## Costs

- The first ring released one model 0.078 of PR-AUC below its predecessor, where it used to pause. The largest loss was 0.035 before.
- The correction widens the bound on a slow decline. Training rows are now compared with the best release too, which
  makes up for it only if they decline as well. Percent lost at 1% a release, with synthetic figures and liars, seeds 101 to 105:

| Banks × held-out fraud rows | Before | After | Only held-out rows decline: before | After |
|---|---:|---:|---:|---:|
| 5 × 2 | 8.6 | 8.8 | 8.6 | 18.5 |
| 11 × 2 | 10.8 | 10.9 | 11.6 | 18.7 |
| 6 × 10 | 6.8 | 6.2 | 6.8 | 9.3 |
| 20 × 20 | 7.9 | 6.4 | 7.9 | 7.3 |
| 240 × 2 | 19.2 | 13.3 | 19.2 | 21.9 |
| 240 × 200 | 8.4 | 8.4 | | |

No release of the rings that lose more is [established](../quality-not-established.md).

## What failed

| Attempt | Result |
|---|---|
| No correction of pairs, or at most one standard error | In the first ring's records, 23 of 254 or 7 of 256 good proposals refused, against 3 of 261. The second still loses 16% at 5 × 2 |
| A row deviation of 0.25 against the best release | No gain beside the correction |
| The same against a flagged release | 1 fewer good proposal refused, and 2 fewer of 5 bad ones |
| Accepting a fall between two panels' levels at the limit of a refusal | Liars faked harder files: a decline at 240 banks went on to 14%, not 9%. Hence five standard errors |
| Training rows against any earlier release | 3 banks had memorised their rows (1.000), which refused 2 proposals after they grew to 9. Seen on seed 102 |
| The nearest release by turns, not by turns per bank | After a bank's flag, 9 of 40 bad proposals refused, against 13 of 41. Now 13 of 43. Seen on seeds 101 to 130 |

## Open

[audit-baseline.md](../audit-baseline.md) later closed these four.

- Harder files while no release is served: no model is measured on both files.
- A flag of one bank in a ring of 4: without its rows, proposals measured 10% below the flagged release, which a ruined model does too.
  In `test_flag_of_one_bank_does_not_pause_a_ring_of_four`, the loss is 0.084 and the limit 0.053. No fix was tried.
- Changes that two panels cannot measure. With panels of 21 from 240 banks and obstructing liars, a step of 0.2 cost 0 to 4
  audits, but one of 0.08 cost 13, 1, 0 and 12. Summing the levels' differences would also sum the liars' bias.
- `tests/release_limits.toml` stays (K69, K72). With default limits, in-process copies of its two kinds of ring never
  paused, but only 12 of 30 and 13 of 30 runs had no refusal. The trigger limits refused in 9 and 16 of them.

## Tests

In `tests/unit/test_vetting_release.py`, those from `test_harder_files_block_no_equal_model_and_hide_no_slide` to the slide on
training rows; the last two of `tests/unit/test_replica_history.py`; and `test_labels_that_no_model_predicts_refuse_no_later_release`
in `tests/integration/test_release_quality.py`. The first three open cases are in `tests/known_issues/test_release_check.py`.

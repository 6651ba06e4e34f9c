# Checking scoring input

## Problem

`predict` scored whatever parsed. On a 200-row file, amounts in cents took the rows above 0.5 from 5
to 22, two swapped columns to 42, and -999 in one column to 18, all without a word. `data validate`
had three fixed thresholds, on missing, unlisted and clipped shares. They missed the sentinel, fired
on the file that the schema came from (inference kept a column at 20% coverage, validation warned
below 50%), and in `simulate` those false warnings pushed the real one past a limit of 8 lines.

The hard part is what must still score: one row, a later period, fraud only, and all banks' rows
under one bank's export. Each of them differs from the training rows far beyond chance.

## What to compare with

| Option | Outcome |
|---|---|
| The schema | Kept for version 1 exports. On 2,000 rows it refused 6%, 38% and 30% of numeric swaps (Handbook, Sparkov, `transactions`), all through its unit rule, and no empty column. It cannot know that one bank trains in cents, and it warned on all 20 Handbook fraud-only files. |
| The cached encoded rows | Not built. Clipping erases sentinels and hashing erases new codes. |
| Quantiles of raw values | Not built. The extreme ones are one customer's values. |
| A two-sample test or a drift index | Not built. Sparkov's median fraud amount at a bank is 8 to 17 times the usual one, so it would refuse fraud. |
| **Histograms of raw values on one signed logarithmic grid, for each class** | Chosen. A unit is a shift, a swap is a comparison with another column's histogram, and a mixture of the classes covers any share of fraud. 6 kB for Sparkov. |

The rule that came out of it: distance alone never refuses. A refusal needs a specific explanation
(a factor, a permutation, a sentinel, a recoding) that fits where the training rows do not.

## False refusals, in the order found

`benchmarks/scoring_checks.py` tries every bank. I tuned on generator seeds 0 to 17 and sample seeds
0 and 1; docs/results.md reports seeds 21 and 2. Handbook and Sparkov were used for both.

| Refused wrongly | Rate | Cause | Change |
|---|---|---|---|
| The first 20 rows of a Sparkov file | 3 of 500 samples | Each card's first row has no previous transaction | A column that is sometimes missing needs 50 rows, all empty, or 200 |
| 20 fraud rows of all banks | 1 of 500, and 111 warnings on 1,040 files | A bank with 10 cities says little about `city_pop` | Few, widely spaced values defer to the schema's scale; 2 warnings remained |
| Drained balances, schema only | 5 of 850 | The median was 0.006 of the center | The 90th percentile must shrink too |
| Rows with the `out_of_range` trigger | 8 or more of 20 banks | One constant far outside the range | One positive constant is a warning |
| Fraud of a pattern that the bank never saw | 2 or more of 20 banks on each generator | Of 7 displaced columns, two land on each other; `payee_age_days` passed for another unit | A swap must explain the whole file; a unit must keep the shape |
| All banks' rows, `segments` seed 7 | 3 of 20 banks | Two of 26 drifting columns crossed | The other columns may keep at most 0.2 of the swap's gain |

The last came from what was meant to be the reporting seed, so I moved to a new one. Over the 18
tuning seeds, 2 of 6,480 clean files are still refused. Both are 20 rows of a new fraud pattern.

## Real amounts are round

Simulated amounts are continuous. Xente's are not: one bank's later rows were refused because 31% of their
amounts are -1000, as 4.8% of its training rows were. The profile kept only the most frequent candidate, -10000.
I split Xente in four ways, into 44 banks, and checked `Amount` and `Value`:

| Files | Refused for a sentinel before | After |
|---|---:|---:|
| A bank's later rows, 44 | 1 | 0 |
| One day of them, 924 | 15 | 0 |
| All banks' later rows, 44 | 21 | 0 |

One change gave all of that, and it needs no new profile: a negative power of ten counts only if it is isolated
in the file and its bin is empty in the training rows. The cost is that -1000 as a real placeholder among negative
values passes. The profile now also keeps every candidate that stands out, however rare, for prices such as 999.

## What failed

- **Deferring to the schema for any column with at most 200 values** also covered counts. Refusals of
  Handbook columns divided by 100, at 50 rows, fell from 199 to 33 of 260. Requiring the values to
  be widely spaced brought them back.
- **The best mixture for each column separately.** Sparkov's legitimate `minutes_since_last` looks like
  its fraud `amt` and the reverse, so that swap passed at all 20 banks. Choosing one mixture before
  looking for swaps did not help, as the swapped columns chose it. Searching for swaps under each
  mixture and keeping the best total raised Sparkov's refusals from 382 to 410 of 420. The guards
  above then cost 10 of them.
- **The median divergence as the level of drift.** With 5 numeric columns, the swapped pair lifts the
  median and hides itself. The lower quartile does not.
- **0.3 of the swap's gain as the limit** still refused 6 of 2,880 files of a new pattern.

## Amounts times 10

Sparkov's `amt` times 10 passed at all 20 banks: the best shift was right, but gained only 0.36 to
0.46 per value over the mostly-fraud mixture, and 0.7 was required. It left a residual of at most
0.02, so a shift that keeps the shape (residual up to 0.1, 200 rows) now needs only 0.25.

That alone would warn falsely. If fraud is exactly 10 times a lognormal amount, a fraud-only file
gains up to 0.57, 0.20 and 0.08 against a profile of 20, 50 and 200 fraud rows (300 trials each), from
sampling error. The limit is therefore also at least 12 times the smallest fraud bin's share.

On 2,000 rows, warnings rose from 79 to 112 of 140 on Sparkov, including `amt` at every bank, and from
324 to 339 of 340 on `transactions`. No count for clean files changed on any of the four data sets.
The thresholds were chosen on Sparkov.

## Codes without personal values

Hashed columns hide new codes from the schema, so the profile must know the bank's own. Full hashes
would let whoever holds an export confirm a name. One bit for each of 6 buckets per value makes 15% of
all texts match, and the share of new values is corrected for that rate. A bank's rows among all
banks' are also mostly new in a regional column. The effective number of values tells the two apart:
recoding keeps it, and more regions multiply it.

That fails for one other bank's rows, which have as few states as this bank's. Codes that share an
ISO list with the schema's levels are therefore only a warning. It costs detection, since the list of
state codes is dense: refusals of Sparkov's recoded columns fell from 73 to 60 of 80, and the rest
are warnings.

## Which profile

The first design wrote a profile after every turn. It is enough to keep one current profile, and to
copy it to the existing versions of the end layers just before the first turn on a new file. Nothing
is then added to a hand-off. Writing it at load time made a full disk fatal, which a fault test
found; that write now falls back to the turn.

## Cost

Scoring samples the parsed rows as they pass and judges once, at the end, since a sorted file starts
untypically and the output is renamed into place only then. On 1,001,945 Sparkov rows, sampling takes
0.06 s (Parquet) or 0.14 s (CSV), the statistics 0.03 s and the checks 0.02 s.

Whole `predict` runs against aef1d4a, alternating, small model, one thread, at load averages of 17 to
86. The scores were byte-identical.

| Seconds | Before | After |
|---|---|---|
| CSV | 16.6, 17.6, 16.6, 18.6, 15.8, 18.7, 15.8 | 17.4, 17.5, 16.4, 18.2, 17.3, 18.0, 16.5 |
| Parquet | 9.2, 8.7, 10.1, 8.9, 10.1, 9.5, 16.6 | 10.1, 11.2, 10.1, 11.6, 11.0, 9.5, 19.0 |

The median ratio of a pair is 1.00 for CSV and 1.10 for Parquet. Timed inside one process, Parquet
gained about 0.35 s outside the model and 0.25 s of imports. That includes the reader's new check for
total rows; the rest of the gap is within the noise of that machine, and is not explained.

The profile is a second pass over a bank's file, 7 s per million CSV rows under the same load, once
for each new file. Sampling inside the pass that fills the cache would remove it.

# Naming any large shift of a column

## Problem

Each input check looked for one defect, and what fell between them was scored in silence: a column of 78% zeros, a channel that
was `pos` in every row, tripled amounts. The one general check compared numeric bins with the larger of the two classes' shares, and
warned from 60%. That envelope sums to nearly 2, and excess zeros were removed before it.

## Design

`data/checks/distributions.py` divides a column into cells (numeric bins, frequent levels, hours, the most frequent value) and takes
the total variation distance from a mixture of the profile's two classes, less the distance that sampling alone gives. All columns share
one fraud share, so tripled amounts no longer pass as fraud while the other columns look legitimate. A column is named from 0.25.

It only warns. A file that is filtered by channel is valid, and has the same distribution as one whose channel was lost. The detectors of
units, swaps, sentinels, new codes and empty columns stay, because a refusal needs a cause, and every file that they refuse is still refused.

## Results

Every second bank of Sparkov and of the Handbook. Profiles come from the training files, and 2,000 later rows of the same bank get one defect in
one column at a time. Cells are columns named, 0.4.0 / now.

| Defect | Sparkov | Handbook |
|---|---|---|
| None: 200 rows, 2,000 rows, the first 1,000 | 0 / 0 of 30 files | 0 / 0 of 30 files |
| 30% zeros | 0 / 70 of 70 | 0 / 93 of 130 |
| 60% or 80% zeros | 0 / 70 of 70 | 0 / 100 of 130 |
| Half of the values replaced by the median | 0 / 68 of 70 | 0 / 99 of 130 |
| Times 3 | 29 / 50 of 70 | 52 / 100 of 130 |
| One code in every row | 0 / 32 of 40 | |

The misses were not inspected one by one. The counts include columns that a defect hardly changes, such as one that is mostly 0 already.

## What each step gained

- The distance alone named 20 of 70 and 26 of 130 columns with 30% zeros, which is too near its limit. Zeros now share the rule for missing values, 15 points.
- Listed levels alone named 12 of 40 collapsed columns, since a hashed column has none. The stored diversity bounds the most frequent code's share,
  also in old profiles, which gave 32.
- Comparing hours with those of a whole day warned about consecutive rows of a few hours: 9 of the clean Handbook files of 4 banks. Weighting each
  hour by how much of it the file's period covers left none.
- Requiring 10 rows before 999 to 99,999 is refused as a placeholder applied to every column at first. In files of 50 rows with 5 such values, 233 that
  0.4.0 refused were only warned about. It now applies to columns named like money, where the values may be real.

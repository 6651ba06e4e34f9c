# Measuring a recorded release again

## Problem

An audit compares a proposal with the served release on the same rows, and with the recorded figures of older and of flagged releases.
A record describes the rows of its time. Three honest rings paused for good ([old-figures-pause-ring.md](bugs/old-figures-pause-ring.md)): files that
became harder while every release was flagged, files that became harder slowly in a ring whose panels share few banks, and a ring of 4 after one bank's flag.

## Options

| Option | Result |
|---|---|
| Serve the best release to every panel, and delete the records | Not built. It cannot cover a flagged release, which is never served, and it changes which releases are served |
| Sum the same-row differences of consecutive releases | Not built. It sums the liars' bias too, about a standard error a release, which exceeds a slow decline where fraud is rare |
| Count a record only while the bank's rows are unchanged | Not built. With daily imports no record would ever count |
| **The release's own panel keeps a copy, and measures it again** | Chosen. It needs no download and no fold rule, and is the only one that covers a flagged release |

The context names the baseline: the release whose record the last audit fell short of, or else the flagged newest one. The existing adjustment of
the records then reads the baseline's figures in place of the served release's. So slow drift costs one refused audit each time that it has added up to the tolerance.

A flagged record is also multiplied by (share of the banks that remain)^0.25. The exponent is not fitted: it is a round value under which the known case,
10% lost with one bank of 4, passes, while a loss of 26% is refused. Removing a tenth of the banks widens the tolerance by 2.6%.

## Results

Synthetic figures, 240 banks, panels of 21, seeds 101 to 105. Cells are before / after.

| Case | Liars | Rings that paused, of 5 | Refused audits in a ring |
|---|---|---|---|
| 40 releases, each on files 0.005 harder | 0 | 5 / 0 | 13 to 20, until the pause / 2 to 3 |
| | 24, obstructing | 5 / 0 | 15 to 25, until the pause / 3 to 8 |
| Files 0.2 harder, every release flagged | 0 or 24 | 5 / 0 | All 13 / 0 |

At first a flagged newest release had priority. Its fixed panel then repeated a narrow failure against an older record, which was never
measured again. In 360 random sequences of ten releases at 240 banks, with flags and with harder and easier files (seeds 1000 to 1179, 10 or 200
held-out fraud rows), 1 paused with that priority and none with the present one. Neither passed a loss of 15%.

An audit that failed on a trigger names no baseline. At first that included every audit in which no bank had enough fraud to report a miss
rate. The first case of the table then paused 5 of 5 rings, with and without liars (seeds 300 to 304), and now none.

## The trigger limit of small panels

The drift limit is the lowest median miss rate of any release plus a constant. With 3 or 4 banks that median is mostly noise, so one lucky
release refused later ones. The limit now starts from the median plus two standard errors, estimated from the panel's spread. In 30 in-process rings
of 4 banks with 3,000 rows and three laps of the `tiny` model (seeds 101 to 130, after looking at seeds 0 to 17), refusals on triggers fell from 5 of 95 audits to 2 of 92.
That difference alone is not significant. No ring paused in either version, so the tests no longer switch the limits off.

## Open

- A flagged release blocked every worse proposal. [flagged-baselines.md](flagged-baselines.md) closed that.
- A release of 0.4.0 has no copies, and neither has a panel whose banks lost their disks. Its record then counts as before.
- The baseline's panel is known in advance, as a flagged release's already was.

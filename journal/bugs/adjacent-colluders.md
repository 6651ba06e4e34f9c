# Seven adjacent colluders pass heavy poison in fixed order (K49)

**Found by** the analysis of vote capture, and then shown in an in-process ring of 70 banks.

**How it showed.** With 24 colluders in a row among 240 `transactions` banks, 72 of 72 `heavy` turns were accepted (seeds 500 to 502).

**Cause.** A committee is the author's next 7 banks. Its right to decide alone rests on those being a random sample, which a
fixed order does not give.

**Fix.** In fixed order, a committee's vote is always contested if `malicious_fraction` of the banks, rounded up, could cast its
deciding votes. A panel, drawn after the candidate is sealed, then decides. That also stops colluders from refusing the bank before them.
The same rings refused 72 of 72 and kept all 42 honest turns. Entries below ledger version 4 keep the old rule, so old ledgers verify.

| Other option | Why not |
|---|---|
| Draw the committee at random | Its members could not prefetch the parent, and would not be the next trainers, who must score the window anyway |
| Space the seats around the ring | The order is public, so colluders can have the same spacing |
| Remove the fixed order | Stored charters have it |

**Tests.** `tests/integration/test_adjacent_colluders.py`, and `test_committee_in_fixed_order_decides_nothing_if_colluders_could_fill_it`.
Four unit tests of committees in large rings had the fixed order only as their driver's default, and now use the shuffled one.

**Cost.** None in shuffled order, or by default up to 40 banks. One lap of 41 bank processes in fixed order, on 4 cores of a busy machine, in three alternating runs:

| | Before | After |
|---|---:|---:|
| Seconds | 93, 97, 99 | 112, 125, 114 |
| Median hand-off, s | 0.33, 0.35, 0.39 | 0.80, 0.88, 0.78 |
| MB to banks per turn | 0.37 | 1.12 to 1.17 |

## Not solved

These hold with default vetting in shuffled order too, whenever the colluders get those positions. In-process rings of 40 `narrow` banks
with 4 colluders show them. Each is an expected failure in `tests/known_issues/test_colluders.py`. No fix was tried.

| Colluders | Result | If they behave honestly |
|---|---|---|
| Open the ring with gradients times 1,000, and are refused | Clip size 0.038, spectral limit 0.080 | 0.018 and 0.039 |
| Open it with gradients times 0.0001, and are accepted | The next turn has 6.45 times the spectral limit. Three honest turns are refused before the limit recovers | 0.22 times |
| Hold 4 of an honest turn's 7 seats, pass it and claim triggers | Their triggers enter the watchlist under its author's name, with a score of 5.56 and full suspicion | 0.35 |

**Size limits.** Unlike the effect limit, they are not padded to half a lap. They apply from 4 turns, refused ones included, so 2 of the
first 4 set the quantile. With 2 colluders among 20 banks, the clip size was 0.037 for one turn and then 0.026.

**Forged evidence.** The evidence is a median over the recorded verdicts, and a unanimous vote draws no panel. So 4 seats suffice. Three seats moved the
score only from 0.16 to 0.28. These scores are from the fixed order, in which adjacent colluders get those seats in every lap.

With a required panel, 24 adjacent colluders among 240 banks supplied 7 to 11 of 24 to 26 reports, and never the median (seeds 0 to 9).
Every verifier answered in those rings. A leader waits only briefly after the deciding verdict, so colluders who answer first could be
a majority of the recorded ones. That was not measured.

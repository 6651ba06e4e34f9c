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

- Colluders who open a ring still set its two size limits, since refused turns count in the calibration.
- The evidence of a turn includes its committee's, so 7 of about 26 reports can be forged besides those of the panel's liars.

# An audit reveals a bank's fraud count to about 20% (open)

Known from [release-quality.md](../release-quality.md#public-counts) (K47).

**Cause.** The release check derives each bank's sampling error from its count.

**Attempt.** Each bank multiplies its count by a secret, log-uniform factor between 1/3 and 3. The release check decided 1,500 simulated
audits for each cell, with a quality index of 0.6 and a paired deviation of 0.15 for each row. Percent refused, without / with the factor:

| Banks | Held-out fraud rows each | No loss | A loss of 0.06 | 0.12 |
|---:|---:|---:|---:|---:|
| 3 | 4 | 1.9 / 2.5 | 26 / 24 | 76 / 67 |
| 3 | 32 | 1.0 / 1.3 | 94 / 90 | 100 / 100 |
| 7 | 4 | 1.5 / 1.5 | 50 / 42 | 98 / 96 |
| 7 | 32 | 0.3 / 0.3 | 100 / 100 | 100 / 100 |
| 20 | 4 | 1.3 / 1.1 | 89 / 85 | 100 / 100 |

It was not kept: more worse releases pass, and the order of magnitude stays visible. Its effect on the confidence of verdicts was not measured.

**Test.** The expected failure `test_audit_does_not_give_a_banks_fraud_count_within_a_factor_of_two`.

# A delta reveals single fraud rows (open)

**Found by** an independent test on real processes, which recovered a bank's only fraud row from its delta.

**Cause.** Fraud fills a quarter of each batch, so a few rows are the first singular vectors of the input layer's update.

**Attacks.** A ring of 10 banks on `transactions` trained for 20 turns. A victim with 4,000 legitimate rows then trained one turn, without row noise.
The attacker has its own end layers and 1,000 legitimate rows.

- *Reconstruction* searches for the row nearest to each of the first two singular vectors. It succeeds if all categorical values equal those
  of one of the victim's fraud rows. With as many other fraud rows in their place, it succeeded in 0 of 150 turns.
- *Identification* regresses the update on the gradients of 500 candidate fraud rows and of the attacker's rows, and succeeds if the candidate
  with the largest standardised coefficient is the victim's. It does not need the row to dominate the update. Chance is at most 4%.

**Attempts.** Each cell is reconstructed / identified, of 30 turns (seeds 11 to 13). PR-AUC is the backbone's in a ring of 40 banks with 1 to 8
fraud rows each, on test rows with 9% fraud.

| Fraud rows in a batch | 1 fraud row | 2 | 5 | 20 | PR-AUC |
|---|---:|---:|---:|---:|---:|
| A quarter (unchanged) | 27 / 30 | 28 / 30 | 22 / 30 | 10 / 30 | 81.4 to 82.8 |
| Each repeated at most as often as one of 20 | 16 / 27 | 23 / 30 | 25 / 30 | 10 / 30 | 74.8 to 79.9 |
| As one of 200 | 1 / 18 | 2 / 28 | 9 / 30 | 7 / 30 | 56.4 to 63.0 |
| No oversampling | 0 / 4 | 0 / 14 | 0 / 20 | 0 / 30 | 44.0 to 45.4 |
| None at a bank with under 5 | Not trained on | Not trained on | 22 / 30 | 10 / 30 | 72.1 to 80.2 |

None was kept. Each that hides the rows also stops a consortium of small banks from learning them. On the uneven Xente split, where three banks
have most of the fraud, all five gave 71.8 to 77.3. Leaving out a bank's only fraud row would pass the test, and change nothing for a bank with two.

My first guess was that the leak ends at about 20 rows. With 100, reconstruction succeeded in 3 of 30 turns, and the coefficients
gave a membership ROC AUC of 82 to 86%. `bench privacy` reports 55 to 60% because its attack is weaker.

**Test.** The expected failure `test_delta_does_not_identify_a_banks_only_fraud_row`.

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

None of these was kept. Each that hides the rows also stops a consortium of small banks from learning them. On the uneven Xente split, where three banks
have most of the fraud, all five gave 71.8 to 77.3. Leaving out a bank's only fraud row would pass the test, and change nothing for a bank with two.

My first guess was that the leak ends at about 20 rows. With 100, reconstruction succeeded in 3 of 30 turns, and the coefficients
gave a membership ROC AUC of 82 to 86%. `bench privacy` reports 55 to 60% because its attack is weaker.

## A limit that keeps the loss's weight

The limits above were applied on top of the rule that a bank with under 20 fraud rows scales its whole loss down. So a row's weight fell twice, and the
legitimate rows, whose gradients mask it, were scaled down too. Giving the bank the loss weight of a bank with the pool's size fixes both.

These are seed 0, with `bench/privacy_delta.py`, whose attacker makes four guesses. "Few" is the PR-AUC of 40 banks with at most 8 fraud rows each, at 1% fraud.
"Default" is the same ring with all its rows. Counts are reconstructions in 10 turns.

| Design | Few | Default | 1 fraud row | 2 | 5 | 20 |
|---|---:|---:|---:|---:|---:|---:|
| No limit | 72.0 | 87.4 | 10 | 9 | 9 | 5 |
| As one of 20, loss scaled down | 64.8 | | | | | |
| As one of 50, loss scaled down | 61.3 | 87.2 | 3 | 5 | 7 | 5 |
| As one of 200, loss scaled down | 43.2 | 85.6 | 1 | 3 | 5 | 4 |
| No limit; each copy takes 40% of its columns from a legitimate row | 64.9 | | | | | |
| As one of 20, full weight | 69.8 | | | | | |
| **As one of 50, full weight** | 70.6 | 87.2 | 0 | 1 | 3 | 4 |
| As one of 100, full weight | 63.6 | | | | | |

The limit is a share of the batch, not a count: a turn of 2M rows draws 500,000 fraud rows, and any useful count would stop large banks from oversampling.
`docs/privacy.md` at 25e42fe has the figures on other seeds, where the gain is smaller. It is smaller still on a young backbone: with 10 banks, a bank's only row was
reconstructed in 4 and 2 of 8 turns after one lap, and in 7 and 4 after three.

## Noise on the update, and sums of updates

Identification needs only that the row has a gradient, so I tried the two things that could mask it. A ring of 10 banks with 8,000 rows trained 3 laps, and 8 victims had one fraud row each.
Gaussian noise was added to every update before encoding. Cells are seeds 0 and 1.

| Noise, in root mean squares of the update | PR-AUC | Reconstructed, of 8 | Identified, of 8 |
|---|---:|---:|---:|
| 0 | 73.9, 79.9 | 2, 1 | 8, 7 |
| 1 | 71.4, 80.3 | 1, 3 | 8, 7 |
| 3 | 70.2, 77.3 | 2, 0 | 8, 7 |
| 10 | 5.4, 13.0 | 0, 0 | 1, 2 |
| 0, summed with 7 other banks' updates of the same parent | Not trained | Not measured | 3, 3 |

The attack projects on one direction of the input layer, so noise stops it only after it has stopped learning. A sum of 8 still leaves 3 of 8, where chance is 1 in 500.
Verifiers would also no longer see whose update they refuse. Neither was kept.

**Still open.** Identification among 500 candidates succeeds in 80 to 100% of turns. Stopping it takes per-row privacy for the backbone, and the experts show what that costs
at these sizes ([score-shares.md](score-shares.md#why-the-parts-are-weak)).

**Tests.** `tests/unit/bench/test_privacy_delta.py`, and the expected failure `test_delta_does_not_identify_a_banks_only_fraud_row`.

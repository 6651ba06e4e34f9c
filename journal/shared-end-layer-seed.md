# All banks' end layers start from one seed (open)

**Problem.** The head's rotation is not trained, and every bank derives it from one seed. A bank therefore has nearly every other bank's head. If it gives that
to the leader of a split turn, the leader reads the features.

**Cause.** One backbone serves all banks, so equal rows must give it nearly equal inputs at each of them. A head that is useful is then a good estimate of every other.
Secrecy between banks needs heads that differ, and pooling needs heads that agree.

**Attempt.** Each bank mixed the shared rotation with one from a seed of its own, and made the result orthogonal again. A ring of 10 `transactions` banks with 8,000 rows trained
3 laps without vetting. The attacker fitted a ridge regression from activations to columns with its own head, and applied it to another bank's activations.
"Recovered" is the mean squared correlation over the numeric columns. Cells are seeds 0 and 1, in percent.

| Weight of the private rotation | Backbone's PR-AUC, median of 5 banks | Recovered |
|---|---:|---:|
| 0 (unchanged) | 73.9, 79.9 | 100, 100 |
| 0.3 | 70.2, 75.9 | 98, 99 |
| 0.6 | 54.3, 61.4 | 87, 88 |
| 1 | 12.8, 18.1 | 4, 2 |
| 1, with the rotation trained at 10 times the end layers' rate | 17.9, 23.4 | 4, 3 |

None was kept. Quality falls faster than the leak: where the heads hide anything, the backbone is no better than one bank's own model. A tiny private
perturbation would pass the test, and hide nothing.

A private adapter on the leader, one for each bank, would undo the bank's rotation there, which gives the leader what the seed keeps from it. It was not built.

**What stands in the way.** Only computing the first layer under encryption, or in local turns, keeps activations from someone who has a head.
Under local turns no activation leaves the bank, so the shared seed reveals only the initial parameters.

**Test.** The expected failure `test_bank_cannot_compute_another_banks_end_layers_from_its_kit`.

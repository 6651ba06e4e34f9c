# Two fault runs had a low PR-AUC

Found in the reports of random fault runs (K30). **Not a bug.** The seed of `bench faults` also draws the banks' rows and the attacker,
and the honest banks of these two seeds have little fraud. A ring of those banks alone, with the same model and turns, 60 laps, no faults
and no vetting, reaches about the same figure.

| Seed | Honest banks' fraud rows | Best release of the fault run | Without faults |
|---|---:|---:|---:|
| 233 | 312 | 0.39 | 0.369 |
| 325 | 353 | 0.402 | 0.406 |
| 313 | 410 | 0.444 | 0.450 |
| 245 | 478 | 0.560 | 0.517 |

The count is not the only factor: seeds 235 and 243, with 608 and 481 fraud rows, give 0.415 and 0.398 without faults.

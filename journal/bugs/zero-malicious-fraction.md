# malicious_fraction = 0 dropped the experts

Found by two independent tests (`data-zero-malicious-fraction-drops-experts`, and the same under `review-`).

**Cause.** The ranks of the experts that a signal averages are multiples of the malicious count, so each range was
empty.

**Fix.** A range holds at least one expert. `CALIBRATION_VERSION` is 3, so cached calibrations are computed again.

**Test.** `tests/unit/test_zero_malicious_fraction.py`.

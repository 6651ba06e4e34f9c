# Servers gave no warning about an uncalibrated threshold

**Found by** an independent test of the scoring clients. `bank serve` and `Scorer.follow` answered `is_alert` without a warning where `Scorer.load` gives one.

**Cause.** They load models through `load_source`, which lacked that check.

**Fix.** Each process that scores logs the warning `threshold_uncalibrated` once for each such model that it loads. The answers are unchanged.

**Test.** `test_uncalibrated_threshold_is_reported_once_for_each_model`.

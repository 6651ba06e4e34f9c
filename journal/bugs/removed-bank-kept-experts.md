# A removed bank kept scoring with experts that were flagged later

**Found by** a check of the promises. The ring denies a removed bank's polls. Its scorers dropped the backbone within 5 s, but kept every expert without a time limit.

**Cause.** A denial only shortened the age limit, and that limit applies to the backbone alone.

**Fix.** A denial now has the effect of silent followers: no shared part scores, from 4.5 s after the last answer. A request that is being scored then is scored again.
Answering a removed bank's polls was rejected, since its key may be compromised and replicas of 0.5.0 would still deny them.

**Test.** `test_removed_bank_stops_scoring_with_an_expert_that_is_flagged_later` in `test_following_server.py`.

**Cost.** A removed bank has only its local model, or 503 without one. With replicas of 0.5.0, that also holds between `member rotate` and `enrol install`.

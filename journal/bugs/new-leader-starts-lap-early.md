# A new leader started a lap early

**Found by** a review of continuous training.

**Symptom.** After a restart or a failover, one bank's claim started a lap at once, instead of after 6 or 21 hours.

**Cause.** The times of the claimed laps were only in the leader's memory.

**Fix.** From ledger version 6, the state keeps the time of the entry that started each bank's last claimed lap. A new leader starts from those, and takes a time in its future as the present. No record's validity depends on them.

**Tests.** `test_new_leader_keeps_the_intervals` and `test_earlier_leader_whose_clock_was_ahead_delays_a_lap_by_at_most_one_interval`.

**Cost.** About 30 bytes of state for each bank. A leader whose clock is ahead starts one lap early by that difference.

# From about 2,045 banks, no update was clipped

**Found by** an independent test of limits. After half a lap of 2,100 banks, the context had no clip size and no spectral limit.

**Cause.** The limits need a quarter lap of evidence, and the policy saw 512 decisions. It also lost those beyond `rollback_horizon`, so a horizon of 32 had the same effect from 129 banks.
The second scoring of the first turns waited for half a lap, by when they could be beyond the horizon.

**Fix.** The history has 1.5 laps if that is more, and keeps archived turns as evidence. The second scoring starts by half the horizon.

**Cost.** With a full history, building a context takes 30 ms instead of 5 ms at 2,400 banks, and a new leader's first takes 4 s. At 240 banks it takes 4.3 ms, as before.

**Tests.** `test_updates_of_2100_banks_are_clipped_after_a_quarter_lap` and the two tests of the rollback horizon in `tests/unit/vetting/test_vetting_minorities.py`.

# A ring that was amended to split turns kept a slow leader

**Found by** an independent test of the core under faults (L12).

**How it showed.** In a ring that was founded with local turns, a leader with 691 ms a step still led after 280 s. No replica logged `step_probed`.

**Cause.** `is_probe_useful` read `turn_kind` once, from the charter. Also, a replica that started during local turns recorded no frames, and later timed an empty loop.

**Fix.** The probe no longer reads `turn_kind`: `CandidateBuilder.run_on_trainer` follows amendments, and does nothing while turns are local. Missing frames are recorded by the first probe, which delays a leader's next turn once, by at most one short turn of four steps.

**Test.** `test_probes_follow_amendments_of_the_turn_kind` in `tests/unit/replica/test_speed_comparison.py`.

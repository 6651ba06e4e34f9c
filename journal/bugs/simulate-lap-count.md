# simulate ignored --laps

Found by an independent test of the operator's commands. `lap_count` in `--settings` replaced `--laps`, so such a run
could not be extended, and a lower `--laps` was accepted for an extended run.

**Cause.** The settings were applied last, and a resume compared `--laps` with the charter only.

**Fix.** `--laps` takes precedence, and is compared with the laps already trained.

**Test.** `test_laps_option_takes_precedence_over_the_settings_file` in `tests/integration/test_simulate_resume.py`, and
the test before it.

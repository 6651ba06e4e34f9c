# The test of a simulation's lock failed on 2 cores

**Found by** the test suite on 2 cores, as five errors of the `finished_run` fixture in `tests/integration/test_simulate_command.py`.

**Cause.** The first run ended before the second command reached the lock, so that command resumed the run and exited with 0.

**Fix.** The fixture suspends the first run's processes meanwhile. An independent review found every assertion kept.

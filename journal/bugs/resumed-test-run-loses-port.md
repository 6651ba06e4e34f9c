# A test's resumed run found its port in use

**Found by** one full run of the tests, in `test_simulate_command.py`.

**Cause.** Not shown. A run's reservation of its ports ends with its `simulate` process, so a parallel test can take one before the resume.
A killed replica also counts as a zombie while another of its threads holds the socket.

**Fix.** The tests keep the reservation after each command, and wait for every thread. No assertion or limit changed.

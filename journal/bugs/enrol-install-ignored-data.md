# `enrol install` ignored `--data` if `bank.toml` existed

**Found by** reading the code, and then shown by an independent test of the bank's client.

**How it showed.** An install with another `--data` succeeded, and `bank.toml` kept the earlier file, on which the bank would train.

**Cause.** The option was only used to write a new configuration.

**Fix.** Two different paths are refused before the kit changes. The file is not rewritten, since that would lose its comments.

**Test.** `test_install_refuses_other_data_than_the_stored_configuration_has` in `tests/unit/test_consortium_enrolment.py`.

# A restore as root left files that the service could not use

**Found by** a reading of the restore commands beside the systemd units.

**How it showed.** `replica restore` and `bank restore` succeeded as root in a directory of the service's user. They create the state
directory with mode 0700, so that user could not open it. No run under systemd was made.

**Cause.** Neither command looked at the directory's owner.

**Fix.** Both refuse root in another user's directory, and name that user's id. Changing the owner afterwards would let links in that
directory choose which files root gives away.

**Test.** `tests/unit/test_restore_as_root.py`, with a mocked owner.

# One failed restart of a worker stopped the followers and hung the server

**Found by** a review. A cleaner removed the fork server's socket from `$TMPDIR`, and a worker died. The other worker scored with a flagged export, and SIGTERM was ignored.

**Cause.** The supervisor kept a process that had not started. Stopping it raised an error, which skipped the other children after the followers had been stopped.

**Fix.** A failed start is logged and repeated every second, while the other workers serve. The server exits with 1 once no worker is left. It locks the socket's directory,
which systemd's cleaner respects. Workers also stop using shared parts by themselves when the followers are gone.

**Test.** The server "killed" in `test_flag_applies_whichever_resources_have_failed`.

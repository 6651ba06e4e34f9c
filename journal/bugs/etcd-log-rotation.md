# Rotating etcd.log stopped a healthy member

**Found by** an independent test of the ledger (`ledger-etcd-log-rename-stops-ring`), in 2 of 2 runs.

**Symptom.** With one of three replicas down, `etcd.log` was renamed or deleted on another. That replica stopped its
member, which could not be admitted again, so the ring waited.

**Cause.** The size limit called `stat` on the path five times a second, and the error ended the member's run.

**Fix.** The replica keeps the file's descriptor, and uses it for the limit and for the cause of an exit. A rotated file
is written until the member next starts.

**Test.** `test_member_watchdog.py::test_rotation_of_etcd_log_does_not_stop_the_member`.

A lead in the same code was real: `open .../member/wal: permission denied` matched the pattern for damage, which moves
`etcd/` aside. The pattern now skips the end of a path, and accepts a no-break space after `proto:`.
`test_etcd_program.py` has these messages; they were written by hand, not collected from a real member.

**Cost.** None.

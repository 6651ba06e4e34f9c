# A replica exited once about 500 banks had connected

**Found by** an independent test at the documented limits.

**How it showed.** Started from a shell with the usual soft limit of 1,024 open files, a replica of 600 banks exited with `Too many open files`.

**Cause.** Each bank holds at least two connections to each replica, and only the files in `deploy/` raised the limit.

**Fix.** `run_replica` raises the soft limit to the hard limit, which its etcd inherits. A hard limit that is too low remains the operator's to raise, and docs/deployment.md gives the number. No cost.

**Test.** `tests/unit/replica/test_open_file_limit.py`.

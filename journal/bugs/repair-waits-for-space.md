# A replica exited if it had no space to repair its ledger

**Found by** a review of [repair-on-full-disk](repair-on-full-disk.md), and reproduced with a ledger of 448 KiB on a tmpfs with
132 KiB free: `database or disk is full`, and `no answer` in `status`. A ledger of 100 KiB was repaired.

**Cause.** The wait at the start asked for 128 KiB, but a repair copies the ledger. For damage that was found after the open, the
repair's error was dropped and the replica opened the damaged file again. The copy also ended at any SQLite error, so a source that
could not be opened counted as a prefix of 0 entries.

**Fix.** A failed repair raises `RepairFailedError`. The replica reports it, and tries again after 5 s or more, once the size of the
file plus 128 KiB is free. Only corruption ends the prefix.

**Wrong guess.** The first version could not bind its port to report: gRPC does not release that of a server that never started.

**Tests.** `test_replica_waits_for_space_to_repair_its_ledger` and `test_error_of_the_environment_does_not_end_the_intact_prefix`.

**Cost.** Under a user quota, which the free space does not show, the copy is repeated every 5 s.

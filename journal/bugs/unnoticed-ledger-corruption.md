# Corrupt ledger entries accumulated unnoticed until a restart

**Found by** an independent test of the core, as a lead (L1, L10).

**How it showed.** One bit of entry 50, 130 and 210 was flipped at r1, r2 and r3, 25 s apart. All stayed healthy. After a restart of all
three, each `ledger.sqlite` held 210 of 975 entries, and the ring waited with "no reachable replica holds ledger entry 210".

**Cause.** Old entries were verified once for each start, and a repair keeps only the entries before the first corrupt one.

**Fix.** A replica verifies its whole ledger in a loop, with 10 s between passes, and drops SQLite's page cache before each. In the same
script, each replica repaired its file before the next flip, and all three held 972 of 972 entries.

**Cost.** Background reads of at most 6,400 entries a second. A single replica with a corrupt entry now stops and waits for `recover`
while it runs, instead of at its next start.

**Still open.** The same three flips while the replicas are stopped still leave 210 of 975 entries. Flips within one pass, or below the
operating system's page cache, can do the same. This is beyond L1's bound, but the three `ledger.sqlite.corrupt-1` files held two intact
copies of all 975 entries. No automatic merge was attempted: L10 says that those files are never read again, and they may hold entries
that a forced recovery has since abandoned.

**Tests.** `test_running_replica_finds_and_repairs_an_entry_that_nobody_reads`, and the expected failure
`test_replicas_with_different_corrupt_entries_repair_each_other`, in `tests/integration/test_ledger_recovery.py`.

**A further cost,** from an independent test: the repair restarts the etcd member, so with another of 3 replicas down, the ring waits for that one.
The expected failure is `test_two_of_three_replicas_resume_after_one_of_them_repairs_its_ledger`.

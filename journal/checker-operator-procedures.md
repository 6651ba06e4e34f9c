# The history checker saw no operator procedure

**Found by** a review of the project's records (K73 to K75), after independent tests had found backups that omit deltas and
replicas that were healthy too early. No fault run had shown either.

**Cause.** The checker required everything that any process saw to be in the final ledger, so no history could hold a forced
recovery. No run took a backup or changed a data file, and the injector had its own condition in place of `healthy`.

**Fix.** Four directed scenarios use the real commands, each beginning while an audit is open. The checker splits a history at
each `recovery_requested` event, and checks each part against its own ledger.

| Option for a forced recovery | Verdict |
|---|---|
| Drop the violations that name an index after the recovery point | Ids are reused, so it would hide violations of the new epoch, and a recovery that keeps too little. |
| Teach every check about epochs | Each keys its events by attempt id or ledger length, so all would change. |
| **One history for each epoch** | The checks are unchanged. Evidence such as `fsync` events carries over; answers to clients do not. |

Three more gaps are closed:

- The check of the final disks searched the whole state directory, so it counted `archive.replaced-N/objects` as a copy.
- A release is also compared with the best of the last 64, with a limit of 0.2. That is twice the largest honest decline on
  record. In three random-fault tests with 9 to 23 releases, the largest was 0.011.
- The privacy test searches each downloaded chunk after decompression. It requires a whole delta in a bank's capture, which
  fails without that.

**Tests.** `test_operator_histories.py` has the scenarios, four planted bugs and 10 alterations, and `test_quality_checks.py` the
sequences of releases. The slow decline has no planted bug on a live ring. The scenarios found no bug in the product.

**What failed.**

- The first scenarios exported the next release after the recovery. Its parent was in the kept entries, so it had the same
  digest as the abandoned one and showed nothing about end layers. They now wait for a lap of new turns.
- A checked scenario for K75 left a flag in one Raft log, tore a record in another, and emptied the third disk. With the CRC
  check removed it lost the flag in 0 of 1 runs, and in 2 of 3 once the holder's start was delayed. In both misses the holder's
  member started in time. It was dropped as flaky, so `test_torn_record_and_an_old_disk_lose_no_entry` is still the only guard.

**Not closed.** The exemption of cold starts from P8, skips pooled by bank, key rotation, the privacy budget, lying panels, clock
skew, and fold snapshots in the standard runs. See [Limits](../benchmarks/README.md#what-the-checker-cannot-see).

**Cost.** The new tests take 150 s on one worker, and took 260 s on 2 cores, both at a load average of about 115 on 32 cores.

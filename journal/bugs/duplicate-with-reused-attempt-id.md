# A stale copy of a bank tied with the original after a recovery

**Found by** reading the code, and reproduced in a unit test. A copy that held an abandoned turn under a reused attempt id lacked 0
turns, so the leader could refuse the original, and a refused copy could start.

**Cause.** `count_missing_turns` compared attempt ids alone. [The choice of a file](bank-abandoned-end-layers.md) already used checksums.

**Fix.** A probe's answer has the first 64 bits of each checksum. Whole ones for 4,096 versions would exceed the request limit of
128 KiB. A refused copy asks a replica for the checksums that its snapshot lacks; beyond 16,384 checkpoints it compares the id alone.

**Test.** `test_copy_with_an_abandoned_version_under_a_reused_attempt_id_is_stale`.

**Cost.** One more field in the Follow request, within protocol version 3.

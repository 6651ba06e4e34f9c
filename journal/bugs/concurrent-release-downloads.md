# Concurrent scoring commands used up a bank's streams

**Found by** an independent reading of the code; shown in a unit test, not on real processes.

**Cause.** Each command that missed the cache downloaded the release itself, so 40 commands opened 40 downloads. They share
`max_stream_count` (32) and the download rate with the running bank, which needs both for its turn.

**Fix.** A command locks the cache directory while it downloads. The others wait, and then read the cache. Reserving streams
at the replica would not help, because it cannot tell a command's download from one for a turn.

**Test.** `tests/unit/test_bank_release_download.py`.

**Cost.** A command that is suspended during its download delays the others [by 10 s](paused-command-blocks-scoring.md). Commands with
different state directories, and downloads of experts, are not coordinated.

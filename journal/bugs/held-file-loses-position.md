# A held file lost its position

**Found by** an independent test of the row store, on the unchanged commands. After a redelivery or a restore, `confirm-data` undid 15 of 15 later corrections.

**Cause.** The reserved time was found through the file's status, and a restore dropped it.

**Fix.** It belongs to the path until that path is imported, is also found by the file's digest, and survives a restore. See
[row-history.md](../row-history.md).

**Tests.** `test_held_file_keeps_its_position`.

**Cost.** Another file that replaces a failed one under the same name takes its position.

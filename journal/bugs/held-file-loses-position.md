# A held file lost its position

**Found by** an independent test of the row store, on the unchanged commands. After a redelivery or a restore, `confirm-data` undid 15 of 15 later corrections.

**Cause.** The reserved time was found through the file's status, and a restore dropped it.

**Fix.** It is also found by the digest of the file's bytes or, for a held file, of its content, and survives a restore. A first fix kept it for the path, and a tester showed
that a wholly different file then took it. See
[row-history.md](../row-history.md).

**Tests.** `test_held_file_keeps_its_position`.

**Cost.** None.

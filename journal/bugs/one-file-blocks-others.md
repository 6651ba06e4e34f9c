# One file kept a running bank from importing the others

**Found by** an independent test of the row store, on the unchanged commands. With a file every 1.5 s, 0 of 60 were imported, and erased rows stayed loaded.
Beside a held file, a full disk was neither logged nor retried.

**Cause.** The watcher waited until all files were unchanged, and saw only the first error.

**Fix.** Each file settles by itself, and one that has not keeps its position. A changed manifest is loaded in any case. Every error is logged and can cause a
retry. See [row-history.md](../row-history.md).

**Tests.** `test_watched_directories.py`.

**Cost.** None.

# One unreadable copy of old end layers stopped a bank that had a second

**Found by** an independent test of the archives (`archive-unreadable-end-layers-skip-second-copy`).

**How it showed.** After a flag, a bank with one damaged inode in the first of two `end_layer_backups` trained no turn in 90 s.

**Cause.** `EndLayerBackups.restore_first` ended at the first read error, and each retry began with the same file.

**Fix.** It tries the remaining copies, also if the profile is unreadable, and raises the error only if none is intact.

**Test.** `test_bank_waits_only_if_no_copy_is_readable` in `tests/unit/bank/test_pruned_end_layers.py`.

**Cost.** None.

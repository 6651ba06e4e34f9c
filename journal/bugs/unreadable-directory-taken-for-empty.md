# An unreadable `end-layers/` counted as empty

**Found by** reading the code, and reproduced with mode 000. `bank export` exited with 0 and used the initial end layers, with a
warning that 6 turns were missing. `bank backup` exited with 0 and copied no version. A turn would have started from the seed.

**Wrong guess.** The lead named the files. EIO or EACCES on a file was already raised, and renames nothing.

**Cause.** `Path.glob` ignores `PermissionError`, and from Python 3.13 every `OSError`.

**Fix.** A bank lists its end layers, profiles and spent budget with `list_matching_paths`, which ignores only an absent directory.

**Tests.** `test_read_error_is_neither_absence_nor_damage` and `test_backup_fails_if_a_directory_cannot_be_listed`.

**Cost.** A running bank exits with the error, as it does for an unreadable file.

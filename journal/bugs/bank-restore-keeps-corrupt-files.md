# A bank's backup copied damage, and its restore repaired none

Found by an independent test of bank backups (`bank-restore-keeps-corrupt-files`), with one changed byte.

**Cause.** A restore compared names and read no file. A backup took its digests from whatever it read. Reading the
code showed three more: a profile had no checksum, so a changed digit passed; a backup stored the current profile in
place of a damaged one; and one bad file in a backup refused all the others.

**Fix.** Profiles begin with a digest. A backup leaves out damaged files and names them. It still exits with 0, since
one lost old version would otherwise fail every later backup. A restore replaces each absent or damaged file that the
backup has intact, and then fails if the backup has bad files, including damaged end layers that 0.3.0 copied.

Neither command overwrites anything else: a backup needs an empty directory, and the manifest's names are patterns
without a path. A backup of an absent state directory used to succeed with no file, and is now refused.

**Tests.** `tests/unit/test_bank_backup.py`.

**Cost.** A restore reads every stored version once. 0.3.0 takes the new profiles for damaged.

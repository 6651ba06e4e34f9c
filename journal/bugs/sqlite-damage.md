# Some damage to ledger.sqlite was never repaired

**Found by** an independent test of the ledger (`ledger-sqlite-corruption-not-repaired`), in 3 of 3 runs.

**Symptom.** With one bit flipped in the count of free pages, the replica reopened the same file every 2 s for ever. With
other bytes of the header or schema, it exited at every start.

**Cause.** The file was replaced only if a `SELECT` failed, and only two of SQLite's error codes counted as damage.

**Fix.** Once any call has shown damage, the file is always replaced by its intact prefix. The statements are fixed, so a
generic error, a failed constraint, an undecodable message, a read-only mark on a writable file and a `user_version`
outside 1 to 255 all count as damage. A full disk and I/O errors do not.

**What remains.** Damage to the lowest byte of `user_version` looks like the format of a later release, which must not be
replaced. The replica exits with that message, and needs `replica replace`.

**Test.** `test_entry_log_damage.py` flips two bits in each of 237 other bytes of the headers and the schema.

**Cost.** None.

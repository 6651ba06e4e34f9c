# A forged fold snapshot ran code

**Found by** reading the code in an independent review, and reproduced in a test.

**How it showed.** A file `fold/snapshot` with a valid checksum made a starting replica call `os.mkdir`. Whoever
could write the state directory, but not read the kit, could so run code with the replica's keys.

**Cause.** The snapshot is a pickle, and the key of its checksum is a digest of the public source.

**Fix.** The unpickler resolves only classes that the fold's modules define, and a few built-in containers. Any
other name makes the replica ignore the file and fold the ledger.

A checksum keyed with the replica's private key was the other option. Each rotation would then cost a whole fold,
10 minutes at 1.4M entries. It would not protect the state either: the same writer can alter `ledger.sqlite`.

**Test.** `tests/unit/test_fold_snapshot_forgery.py`. There is no change of format.

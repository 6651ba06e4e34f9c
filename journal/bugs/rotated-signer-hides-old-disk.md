# An old disk opened because it did not know the witnesses' signer

**Found by** an independent test of the operator's procedures (L15, B19).

**How it showed.** A replica's machine was restored from a snapshot with key A, after key B had signed a flag, and then got key C. It opened
without `recover` and served the flagged release, although every bank showed it a later entry.

**Cause.** A shown entry was verified only with the disk's key and the current one.

**Fix.** Banks and operators send the signer's certificate from their roster with the entry. The replica takes its key if the root issued it and
it would renew the key on the disk, so a key that the ledger has replaced still proves nothing. That second condition is evaluated at each
use: an independent test showed that the first version dropped an entry that arrived while the fold snapshot loaded.

**Test.** `test_entry_signed_with_a_key_that_the_old_disk_lacks_exposes_it` and `test_witness_certificates.py`.

**Cost.** One certificate, and its verification, for each connection. It is part of protocol 3.

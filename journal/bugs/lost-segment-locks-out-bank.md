# A bank whose newest entry was in a lost segment could not train or score

**Found by** an independent test of archives (`archive-lost-segment-locks-out-bank`).

**Symptom.** The bank logged "ledger entry 57 is only in the archives" for ever, and `bank predict` failed.

**Cause.** It compares its newest entry with the ledger's, and could not tell a lost segment from an outage.

**Fix.** `ReadLedger` reports a segment that every target lacks, to a caller that asks for that. The bank then logs `witness_not_compared` and continues, as it did after the manual remedy of deleting `witness.txt`. During an outage it still waits.
A lying replica gains nothing, since it could already echo the entry that the bank shows it.

**Test.** `test_bank_follows_the_ring_although_the_segment_of_its_newest_entry_is_lost`.

**Cost.** Two optional fields, which 0.5.0 ignores. A fork inside the lost segment is not detected by that bank.

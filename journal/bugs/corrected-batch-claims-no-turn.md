# A file that was read again claimed no turn

**Found by** an independent test of the row store, on the unchanged commands. 4,000 corrected labels started no lap.

**Cause.** The claim was built from the batch's number, which a further reading keeps.

**Fix.** It is built from the revision and the number of rows of the last reading that changed any. See [row-history.md](../row-history.md).

**Tests.** `test_further_reading_of_a_file_claims_a_turn_and_an_erasure_does_not`.

**Cost.** None. A file that changes nothing now claims nothing.

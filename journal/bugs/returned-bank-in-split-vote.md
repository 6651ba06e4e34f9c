# A returned bank got no seat in a split vote

**Found by** a reading of [an earlier fix](returned-bank-never-seated.md).

**How it showed.** In a unit test with 9 banks, 4 passed a turn, 2 failed it, and the seventh seat stayed with a dead bank although
the eighth verifier had returned. Such a turn is refused as `vote_undecided` at the timeout.

**Cause.** Split votes seated no returned bank, so that two silent banks could not exchange a seat for ever.

**Fix.** Each bank may return to a split vote once.

**Test.** `test_returned_bank_decides_a_split_vote`.

**Cost.** In a ring without spare verifiers, each silent bank can prolong a split vote by one more timeout.

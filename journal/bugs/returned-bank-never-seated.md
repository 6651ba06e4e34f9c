# A ring stayed stalled although enough banks had returned

**Found by** an independent test of the votes (T9).

**How it showed.** With 4 of 9 banks killed and one of them restarted, no turn was accepted in 190 s. The same with 5 of 10 and two restarts.

**Cause.** A bank stays passed over until it votes. Passed-over banks fill the seats that are left in order of admission, dead or not,
so the returned bank had no seat from which to vote.

**Fix.** For each such seat, one unseated bank that can vote is no longer passed over. No bank that has voted loses its seat, and the fold is unchanged.
A bank returns to a split vote [only once](returned-bank-in-split-vote.md): an independent reading showed that two silent banks would exchange a seat, and so restart its timeout, for ever.

**Test.** `test_returned_bank_takes_the_seat_of_a_dead_one` and `test_two_silent_banks_do_not_keep_a_split_vote_open`.

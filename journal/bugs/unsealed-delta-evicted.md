# The leader evicted the only copy of a delta

**Found by** an independent fault test (`ledger-sealed-delta-evicted`). A trainer's completion was 10 s late while another
bank downloaded deltas. The turn was sealed, no process had its delta, and the ring waited until the leader was restarted.

**Cause.** A new delta was only in the leader's cache, which holds 3 above 5.3M parameters. It was pinned only once
`candidate_sealed` had been applied.

**Fix.** It is pinned from when it is built until its attempt closes, for releases too. Writing it to disk first was the
other option, but a refusal before the sealing would leave a file that no record names.

**Test.** `test_downloads_before_the_sealing_do_not_evict_the_only_copy_of_a_delta`. The find passes.

**Cost.** One more delta in memory between its building and its sealing.

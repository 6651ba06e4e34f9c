# One follower kept three healthy replicas from replacing the leader

**Found by** an independent fault test of the ledger (`ledger-no-takeover-in-ring-of-five`). In a ring of 5, there was no
leader for the 190 s observed.

**Cause.** A follower did not take over while any peer reported that it reached the leader, on the assumption that this
peer would. One with a full disk does not. The report could also be of any age: a peer that only made calls counted as
reachable, with its last reply as its status.

**Fix.** A follower takes over once a majority, itself included, has lost the leader, by each peer's newest status from
either direction. The old leader then reaches no majority, so it can neither work nor take the term back. For a ring of 3
the count is as before. Ignoring peers without a quorum was the other option, but it needs a list of every reason not to lead.

**Tests.** `test_takeover_needs_a_majority_without_the_leader_and_no_more` and
`test_outdated_reply_of_a_peer_does_not_protect_a_dead_leader`. Both modes of the find pass.

**Cost.** None. The other readers of `list_statuses` can still see an old reply; that was not tested.

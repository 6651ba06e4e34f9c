# One flipped bit in etcd made a second leader

**Found by** an independent test of the ledger with disk faults (`ledger-etcd-bit-flip-second-leader`), in 2 of 2 runs.

**Symptom.** One bit of `head/term` changed in a follower's database. Within 2 s two replicas led. Each acknowledged a
flag, the ledger forked, and the recovery that `status` advised lost one of the flags.

**Cause.** Raft replicates a transaction's request, and each member evaluates the comparison on its own database, which
has no checksums. The follower read a term that nobody held, replaced it on its own member only, and believed that
member's replies. A damaged `head/length` made a replica report 4 or 0 entries of 5 as the linearizable length.

| Option | Assessment |
|---|---|
| A checksum in both values | Stored values have none, so they need a migration during which they stay unprotected. It misses a damaged key, which hides the value or, after a restart, shows an older revision with a valid checksum. |
| etcd's periodic hash check | Its alarm stops the whole cluster, and the second leader needs only 2 s. |
| Confirm every append at another member | Costs a round trip for each entry, and leaves reads wrong. |
| Confirm every read of the head, and the claim, with a majority | Chosen. No stored byte changes. |

**Fix.** `read_confirmed_head` returns a member's head once enough peers have returned the same to form a majority. The
reads are linearizable, so if the head moves meanwhile, a second read of the own member brackets the peer's. A member
that a majority contradicts is discarded and copied again. A claim counts only once this read returns it.

Appends need no confirmation. An append succeeds at a member only if that member holds the appender's term and length.
Both came from a confirmed read or from the appender's own later appends, and a damaged value matches neither. The
read-back of a repeated append compares the whole checksummed entry.

**Tests.** `test_etcd_head_damage.py` flips a bit in the term, its holder, the length (up and down) and each key, at
followers, the leader, two of five members, and during a power loss. Without the fix these 10 cases fail.
`test_stored_etcd_data.py` resumes three members that 0.3.0 stored.

Wrong guess: that a flipped byte in the file is always read. With 5 replicas the test failed 3 times of 3, because etcd
3.4.23 kept answering with the intact value when the term was the only write of its last batch. The test now writes
another key first.

**Cost.** Each linearizable read of the length takes a second one at the fastest peers, which is one or two more round
trips between replicas for a command, a download or `status`. Appends take none. A replica now needs a majority's client
ports at all times, not only to rejoin. With one of three replicas down and another damaged, both wait for the third,
unless [the entries show](leadership-leads.md) which is wrong.

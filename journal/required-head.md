# How a new etcd cluster learns the ledger's length

A change of voters and a forced recovery each found an empty etcd cluster. Until a local log is published, any replica with a Raft quorum
reads length 0, publishes its own log and opens. [A test](bugs/short-log-opens-new-cluster.md) forked the ledger that way.
Only the last option was built. The others failed on paper.

| Option | Assessment |
|---|---|
| Sign the change's index into the set of replicas | The operator signs the set before the entry has an index. 0.5.0 rejects unknown signed fields, and a forced recovery has no set. |
| Write the length into etcd first | Someone must write it, and the faults come before any write. |
| Copy the longest log before the member starts | An empty replacement would delay the founding by a copy of the whole ledger, and an archive outage could block it. |
| Report no quorum until etcd has the entries | The first guess. It deadlocks: a long replica without a Raft log waits for a peer with a quorum before it joins and publishes. |
| Store the longest log's head at each admission | Chosen. |

The proof that admits a member already needs the status of every voter. Fewer than a majority have lost data, so one of those logs has
every committed entry. The other proof, a peer with a quorum, holds only if that peer's etcd has them. So a peer that still lacks its head reports it, and
the joining replica stores the same. A replica that holds the longest log needs no file: it publishes that log before it opens.

The head also names the epoch of its entry. A replica can enter an epoch with a longer log whose end the recovery abandoned, before that is noticed.
A head from such a log would block the ring for ever, so any entry of a later epoch lifts it.

# Banks followed a deposed leader

**Found by** an independent fault test of the ledger (`ledger-deposed-leader-snapshot`), in 2 of 3 freezes of 30 s.

**Symptom.** After the leader was frozen in a paused ring, `status` looked healthy, but every attempt timed out.

**Cause.** The frozen leader keeps its term for about 0.8 s after it continues, and sends a snapshot to each bank that
reconnects. In an idle ring that snapshot equals the bank's state. The bank took the sender of the last snapshot for the
leader, and silently dropped the entries of every other replica.

**Fix.** A replica sends only committed entries, so the sender does not matter. A bank folds the next entry from any replica
that has sent it a snapshot, skips duplicates, and follows the entry's signer. That also ends the other subscriptions, whose
snapshots were all older. A snapshot whose last entry was signed by another sender does not displace that one, and a
sender's heartbeat restores it if a deposed leader has told the bank to be idle.

| Option not taken | Why |
|---|---|
| Reopen the stream of any other replica that sends an event | While both send, the bank would alternate between them, and each reopening can refuse its turn as `disconnected`. |
| Order snapshots by term | It needs a protocol field and an order across epochs and both ledger back ends. |
| Send `idle` on stepping down | The bank would still lack a subscription to the real leader. |

**Tests.** `test_bank_view_leaders.py` delivers the two replicas' events in each order; 5 of its 8 cases fail without the fix.
The find's script passed 8 freezes, in 7 of which banks loaded a snapshot after the leader continued. Three checkpoints were
accepted within 1.3 s of each resumption.

**Cost.** None. The protocol is unchanged.

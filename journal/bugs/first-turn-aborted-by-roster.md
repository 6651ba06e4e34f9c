# A bank's first connection could abort its turn

**Found by** CI: a test that flagged the first turn of a new ring failed with `checkpoint 3 was never accepted`.

**How it showed.** In 1 of 48 new rings of four banks, the first turn was refused as `disconnected` after 0.13 s, with no fault. The bank logged
`the replica has a new certificate`. It had its turn later in the lap.

**Wrong guess.** That load had delayed its heartbeats, as the refusal says.

**Cause.** A bank's kit has no replica certificates. If the bank starts before the replicas, its `Follow` stream can open up to 0.2 s before the
roster arrives. The bank then reconnects, rightly, because the first connection was verified against the root only. But it had already announced
its rows on that connection. 17 of 192 banks reconnected after they had loaded a snapshot.

**Fix.** Until a bank has a replica's certificate, it is only a witness to that replica. Afterwards 0 of 384 banks reconnected after a snapshot,
and 96 rings refused no attempt.

**Cost.** The first turn of a new ring may start one reconnection (0.2 s) later.

**Test.** `tests/unit/test_bank_first_roster.py`. The test that failed now flags the first accepted turn.

# While laps remain, takeovers let slow banks' owed turns delay a release

**Found by** an independent test of the core (T22). It is a gap in [an earlier fix](slow-banks-starve-release.md).

**How it showed.** 3 of 7 banks, or 4 of 9, owed a turn and had links of 500 kbit/s. In 420 s, three runs on 3 replicas each proposed 1 release,
in 7 to 9 terms. Two runs on 1 replica proposed 4 and 3. No turn was lost, and no run stalled for good.

**Cause.** The timeouts of those banks' scheduled turns still cause takeovers. A new leader does not know that an owed turn was missed, and requeues
it although a release is due.

**Fix.** The fold keeps, for each bank, the lap of a requeued turn that it missed. No record and no rule depends on it. A new leader starts such a turn
with the shortest backoff, and holds it while a release is due. Holding back a first requeue too would let a release omit the turn of a bank that is back and fast.

**Test.** `tests/unit/replica/test_owed_turns_across_terms.py`, with a takeover after every such timeout.

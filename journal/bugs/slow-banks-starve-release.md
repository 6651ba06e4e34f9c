# Three slow banks with owed turns kept any release from being proposed

**Found by** an independent test of the core (T8, T22).

**How it showed.** 3 of 7 banks had links of 1 Mbit/s, and owed a turn after a flag. In 420 s there were 13 terms, 25 timeouts,
16 requeues and no release proposal.

**Cause.** Every second timeout [allowed a takeover](slow-leader-link.md), and each new leader requeued the missed turns at once, because
the [backoff](../owed-turns.md) belongs to a term. A queued turn holds back the release. A simulated clock showed a second cause, without any takeover:
six banks that each use 900 s outlast the longest backoff of an hour.

**Fix.** The timeout of a requeued turn does not count towards a takeover. The rule for every other turn is unchanged.
A missed turn is not requeued while only requeued turns hold back a release. The same script then proposed a release 250 s after the flag,
in the 7th term and after 6 requeues. Its audit failed on quality, with 3 of the 7 turns in the model.

**Wrong first version.** After a rollback to a released tip, `is_release_due` is true in a complete run, so a missed turn was never requeued.
A complete run is now exempt.

Rejected without a run: a backoff that each replica keeps across its terms elapses while the others lead. A backoff in the ledger,
or a release beside a queued turn, would change the fold.

**Cost.** A leader with a slow link stays while only requeued turns remain. They stay owed, so none is lost.

**Tests.** `tests/unit/test_slow_owed_turns.py`.

**Extra turns.** Requeued turns still preceded the extra turns that follow a failed audit of the final release. On a simulated clock, five
banks that each used 900 s let no extra turn start in 200 timeouts. Holding missed turns back during the extra turns would withhold the data that the audit may lack.
A backoff now starts only once no requeued turn is pending, so each round of retries is followed by a gap, however many banks there are.
`tests/unit/replica/test_owed_turns_after_failed_audit.py` has 3, 5 and 8.

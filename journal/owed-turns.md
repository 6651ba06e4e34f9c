# A short outage during retraining dropped accepted turns

**Found by** the project's fault runs (6 of 389 rolled-back turns, K4), then by an independent test on real
processes (`known-retraining-drops-turns`): a bank that was down for 30 s lost all three of its accepted
turns, and `status` said "every lap is trained".

## Cause

The queue was the only record of a rolled-back turn, and `defer_slot` drops a slot after
`max_deferral_count` misses. That counts turns, not seconds. The history checker had the same rule, so it passed.

## Options

| Option | Why not, or why |
|---|---|
| Defer a retraining slot without limit | It stays in the queue, so a dead bank blocks the release, and the leader appends skips for ever |
| Defer by time | The fold has no clock, and any limit loses the turn of a longer outage |
| Park each dropped slot that has `is_retraining` | A replanned lap marks every bank, so a bank would owe turns that it never trained. It also misses slots that a suspension or the lap count drops |
| **Record the debt at the flag** | Chosen. One set covers every way in which a slot leaves the queue |

## Fix

A flag adds the rolled-back turns, up to `max_retraining_laps`, to `owed_laps`. A turn leaves that set when it
is accepted, refused for its content, or flagged, or when its bank is flagged or removed. An owed turn that is
in no queue blocks nothing. When its bank is alive, the leader appends `turn_requeued` (ledger version 4).

- One turn of a bank is queued at a time, 8 turns back and without a committee seat. All 17 at once would give
  one bank, and one committee, a long run of turns.
- A requeued turn gets one try. After a miss the leader waits `rejoin_timeout_seconds`, then twice as long
  each time. Otherwise a connected bank that never trains would hold back the final release.
- The set is kept under every ledger version, and only the new record needs version 4. After the upgrade, a ring
  therefore trains the turns that 0.3.0 dropped.
- `status` reads the state before it asks the leader, so it could show a returned bank beside `complete`.
  The leader now reports a due requeue.

The checker has its own account of the debt. It now checks offers when a release is proposed, not when it is
accepted, and reports a bank that begins two other turns while none of its owed turns is requeued.

## Tests

`tests/unit/test_protocol_owed_turns.py`, with a property test over absences, flags and lap counts, and
`test_bank_that_was_down_during_a_retraining_trains_its_turns_on_its_return`.

## Cost

A new record type, and up to 17 integers for each bank and flag in a snapshot. A complete run starts again
when such a bank returns, and proposes another release. At the end of a run its owed turns are consecutive.

# Committees, panels and missed turns

## When a committee may decide alone

With 240 banks of which 24 are malicious, the chance that a committee of 7 holds at least k malicious
seats is (hypergeometric, honest author):

| k | 1 | 2 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| Chance | 0.53 | 0.15 | 2.3e-3 | 1.2e-4 | 3.6e-6 |

These are computed, and the options were compared on them rather than on runs.

| Rule | Weakness |
|---|---|
| Decide at the first 4 passes | A captured committee answers first and the dissent is never heard: 2 in 1,000 poisoned turns, and every one with 5 adjacent colluders |
| Any dissent goes to a panel | 53% of honest turns can be sent to a panel, at 19 whole downloads each |
| Wait for all 7 | The slowest link sets the ring's pace |
| 5 on one side and at most 1 dissent; a short wait for the rest; late failing verdicts open a review | Chosen |

Under the chosen rule 6 malicious seats decide alone (2.7e-6 per poisoned turn). With 5, the
colluders can win the race against the two honest verdicts, but those then arrive as two objections
and a panel reviews the checkpoint. Two liars can force a panel in 15% of turns until they lose
standing, which takes two overruled votes.

Panels are the smallest odd size, at least 15, whose majority is captured with a chance below 1e-6:
15 up to 40 banks, 19 at 240 (7.8e-7) and 21 at 1,000 (9.0e-7). The minimum is there because the
formula gives 5 for 20 banks, which would fail as soon as more than 10% collude.

Only failing votes on accepted candidates cost standing, and passes that a panel overturns. My first
draft penalised every vote on the losing side. That would punish honest banks with few fraud rows for
not seeing what others see.

## Replacing silent verifiers

Replacement lets the ring move, but it is also a way to change the electorate. Three limits:

- At most half of the banks can be passed over. If a partition left mostly colluders connected, the
  ring pauses instead of seating them.
- A bank that was passed over stays passed over for that attempt, since its return would unseat one
  that has already voted.
- Dead banks keep any seats that live banks cannot fill, so a quorum never shrinks.

The independent checker's reading found a stall here: under a panel, the next bank's verdict was still
required but only the panel could be reseated. A leader change followed by that bank's death would
have waited for ever.

## Missed turns

Dropping the turn of a bank that restarts throws away honest rows. The obvious fix, a make-up turn at
the end of the lap, is an attack: all 24 colluders play dead, end up adjacent, and fill each other's
committees. So a missed turn moves back 8, 16 and then 32 turns, and a moved turn carries no seat
unless it is the very next one. Gathering gains colluders one seat.

## How much of the window a trainer checks

The starting design has a bank score every window checkpoint that it missed before it trains. A bank
sits on 7 committees, so after any refused turn among them it has missed the oldest checkpoint, and
would download a whole older checkpoint inside the hand-off. It now requires the newest 4
(`window_check_depth`), which is beyond the reach of three adjacent colluders and is already done
unless more than three of the last seven attempts were refused.

## The rules in detail, as of 0.5.0

[The manual](../docs/protocol.md#votes) has the outline.

Refusal by vote is symmetric. Silence is never a vote. A dead or silent verifier is replaced by the
next bank, but at most half of the banks can be passed over; without a quorum the ring waits with the
candidate kept. Once a vote is decided, the leader waits a quarter as long again for the remaining
verdicts. A failing verdict that arrives later is an **objection**. Two of them open a **review**, in
which a panel confirms or dismisses the flag, under the limits that the turn had. Until then no release that
contains the turn is accepted, the run is not complete, and a turn that would prune its parent is repeated after the review.
A review that ends as `vote_undecided` rolls its turn back without removing it: the turn stays owed, moves
back in the queue, and is trained and vetted again. In a ring of 2 or 3 banks every verifier is needed, so
one bank can refuse any update or stop the ring.

A bank without rows casts no vote, unless the policy has no bank checks, and is passed over like a dead one.
`ringvet status` names it. If the others are too few for a quorum, the ring waits until it has rows or is
suspended, and `ringvet simulate` fails. A bank that has no rows because it could not load its file, as on a
full disk, counts as dead for its turns too.

A verifier that is overruled twice in a row loses its **standing**: it can no longer force a panel or
object, and its evidence is left out of the calibration. Four upheld votes repay one overruled vote.
Its earlier objections still count, until a panel dismisses one of them.

A turn that is dropped after its fourth miss is a **missed turn**. Once more than half of the banks have missed their latest
turn, the cause is the timeouts or the replicas' links, and those turns are queued again with their whole timeout.
So a run is never `complete` without most banks. `ringvet status` warns until a turn is trained, and `ringvet simulate`
fails if it happens twice without one.

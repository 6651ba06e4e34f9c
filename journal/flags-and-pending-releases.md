# Frequent flags starved releases (K54), and a flag reads the whole archive (K55)

**Found by** the project's fault runs and the restart benchmark ([fault-testing.md](fault-testing.md),
[replica-restart.md](replica-restart.md)).

## Flags that cancel a release

Every flag cancels the pending release. I tried cancelling it only if the flag reaches the release's parent or a served
release. That worked, but an independent review pointed out that it broke the documented promise that any flag cancels a
pending release, and it cost a rule of the fold. It is reverted.

It did not change the runs that showed K54. Their operator flagged the served release or its last turn every 22 s.
A pending release contains that turn, so accepting it would serve flagged weights, and releasing before the
retraining would break the promise about honest turns. If such flags come faster than retraining and an audit,
the newest unflagged release stays in service. Only an operator can flag that often, since the policy and reviews
share `max_automatic_rollbacks_per_lap`.

## The cost of a flag: not fixed

On a built state with 350,000 turns (1.4M entries), one run each on a shared machine:

| Flagged turn | CPU seconds |
|---|---:|
| 10 before the tip | 2.1 |
| 1,000 before the tip | 2.4 |
| The second of the run | 6.3 |

I hoped for one dominant cost. For a recent turn there is none: under the profiler, archiving again takes 0.8 s of
2.3, the search for the turn's other checkpoints 0.4, and the ancestors 0.3. For the deep flag, copying slots that
are then discarded takes half.

A fix has to read only the checkpoints after the target. It needs indexes by turn, by bank and of the releases, and must
give every stored ledger the same state as today, `settled_attempts` included. I did not attempt it.
`test_flag_of_the_tip_reads_no_more_of_a_longer_ledger` is marked as expected to fail. That time is
[no longer spent on the event loop](bugs/flag-blocks-event-loop.md).

# Leaving a slow leader

## Problem

The leader computes for nine tenths of a lap, and each kernel waits for its slowest thread. On shared hosts, a failover took a turn's steps from 10 s to 18,
and killing a leader took them from 21 s to 15 ([where-the-time-goes.md](where-the-time-goes.md)). Nothing moved the work by itself.

## Options

| Measure | Why, or why not |
|---|---|
| Stolen time | An idle machine's share is larger than a busy leader's, and says nothing about its processor. |
| A fixed matrix product | It misses the memory, the int8 instructions and the barriers, which are what a step loses to. |
| The leader's real steps against a follower's probe | Real steps also have repair rows, smaller batches on slow links and the network's interrupts. That bias would favour every follower. |
| The leader's real steps against its own best | It cannot see a leader that was slow from the start, and the successor is a guess. |
| **The same real steps on every replica** | Chosen. Each records the frames of four steps on random rows once, and replays them through its trainer every 30 s. |

The leader probes during a vote, when its trainer is idle, and a follower during a turn, when no receipt is due. The price is the trainer's memory on a follower,
which it would need as the leader anyway.

It is not a severity. A severity is a property of one replica, and marks it as unhealthy, but "slow" holds only between two.

A short probe on an idle machine may look better than the same machine under a whole turn. So the rule must be safe even if leading makes every replica slow.
Each term doubles the probes for which a replica watches a leader, and `test_speed_comparison.py` simulates that case: at most 5 takeovers in the second half of a day.
A claim for speed counts as a term. At first only terms with a probe did, so a fast replica that the banks cannot reach would have taken over after every 5 probes.
A takeover is an ordinary change of term, so it costs the open turn and no promise depends on it.

A failover used to go to whichever follower claimed first. One that is 1.5 times slower than another now waits a second.

## Tests

`test_slow_leader.py` runs the real probe on real processes, with chosen times. Once, the crash points of the leader, of releases and of flags also ran with a probe every 0.1 s that
reported random times. That gave 1,823 probes and 35 takeovers beside the crashes, and the checker found no violation.

On 8-core EPYC virtual machines, a probed step took 60 to 150 ms on a quiet host, with single samples up to 480 ms, and 550 to 1,360 ms while the host took half of the machine's time.
So single samples are useless, and a median of 5 separates the two.

In a ring of 1,000 banks on three quiet replicas, nothing took over in 102 turns. I then started six busy loops on the leader's machine. Its next turn's steps took 32 s instead of 7,
a follower took over 33 s after the loops began, and the interrupted turn's steps took 10 s. That is one trial.

## What is open

- **That takeover needed only one slow probe,** because two of the leader's last four had already read 131 ms while its turns ran at full speed. A leader's probe shares the machine with the vote's downloads,
  so a needless takeover was one sample away. It would have cost a second and part of a turn. Otherwise a slowdown needs three probes, and a leader makes at most one in a turn.
- A leader that is less than 1.5 times slower stays, and the probe knows nothing of the distance to the banks.
- A follower with the trainer peaked at 2.6 to 3.0 GiB, against about 2.0 without it.
- Nothing moves work away from a slow bank, or a bank's downloads away from a slow follower.

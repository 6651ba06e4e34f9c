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
In the first rule, each term doubled the probes for which a replica watched a leader, and `test_speed_comparison.py` simulates that case: at most 5 takeovers in the second half of a day.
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

That takeover needed only one slow probe, because two of the leader's last four had already read 131 ms while its turns ran at full speed.

## The second rule: under a minute

In a deployment of 240 banks, the replicas' steps took 9.7, 10.8 and 12.5 s a turn, and a takeover came 3 to 9 minutes after each election. Those ratios are 1.11 and 1.29, so the rule of 1.5
should never have fired: **it took over on the leader's biased probes,** which share their machine with a vote. The same bias replaced the fastest leader too.

| Change | Why |
|---|---|
| A leader is judged by the 9 samples that it took as a follower, or at its process's start (about 3 s, once) | Both sides then come from an idle machine, and the threshold can be 1.05. |
| Its samples in votes only bound that figure: it lies between the least of the last three, and that divided by 1.4 | A leader whose host becomes busy is still found, and noise in a vote only ever makes a sample slower. |
| A follower samples every 3 s in a new term and while the leader looks slower, and otherwise every minute instead of 30 s | It takes over after 9 new samples, so neither a stale window nor a slowdown of all hosts decides. |
| It claims only while every open attempt is sealed | The new leader finishes the vote, as after any failover. The turn is not repeated. |
| A failover waits a second for any faster follower, and a takeover 9 more samples | The fastest is elected in the first place. |
| A claim starts a backoff of 5 minutes, which quadruples up to 12 hours, instead of every term doubling the samples | An ordinary election no longer delays the comparison. |
| The leader's probe loads the candidate again | It had discarded the preloaded one, so the next turn waited for that load. |

Replicas still exchange only `step_seconds`. A follower of 0.5.0 applies its old rule to it, and a leader of 0.5.0 reports its biased median, and may be replaced once for that.

I simulated both rules for an hour with 20 seeds that had not been used for tuning: turns of 10 s, a step of 58 ms at the fastest replica, 8% of the samples 1.3 to 5 times too slow, and vote samples 1 to 1.5 times.
Quiet hosts add 3% of noise and a drift of 2% over minutes, and noisy ones 10% and 5%. These distributions are assumptions. With them the old rule takes the 3 to 8 minutes that were observed.

| The first leader | Hosts | Seconds until the fastest leads, median and 90%: old | New | Changes an hour: old | New |
|---|---|---|---|---|---|
| 1.29 times slower | quiet | 159, 369 | **39, 39** | 1.5 | 1.0 |
| 1.11 times slower | quiet | 309, 489 | **39, 39** | 1.05 | 1.0 |
| The fastest | quiet | | | 0.4 | **0** |
| One of three equals | quiet | | | 1.25 | 0.25 |
| 1.29 times slower | noisy | 150, 339 | 39, 1,129 | 2.75 | 1.2 |
| 1.11 times slower | noisy | 219, 999 | 89, 2,229 | 2.2 | 1.0 |
| The fastest | noisy | | | 1.95 | 0.15 |
| One of three equals | noisy | | | 4.35 | 0.75 |
| Becomes 3 times slower | quiet | 69, 90 | 89, 109 | 1.9 | 1.2 |

- **Tried:** the follower's upper quartile with thresholds of 1.03 to 1.08. Three outliers restarted the count, and the 90th percentile was 339 s on quiet hosts. The sixth of nine samples gives 39 s.
- **Not built:** the leader's real steps as the trigger of its probes. They vary with each bank's batches, and the gain is 20 s in the last row.

On real processes with the routed preset, each replica had one core, of which a busy process took half at the leader and a fifth at one follower. The other follower **led 52.7 s after the election,**
11 s of which were the start on one core. Its first act was to finish the open vote, no attempt was refused, and a turn's steps fell from 13-15 s to 5-7 s.
In three other runs the differences were at most 1.4, and the leader stayed: other work on that machine spread the followers' samples from 91 to 218 ms.

## What is open

- **Noise as large as the difference** delays the takeover, as the table's 90th percentiles show. The time lost to a slower leader was still 1.4 to 2.0% of the hour, against 2.5 to 3.0%.
- A leader that becomes up to 1.47 times slower during its term stays, and the probe knows nothing of the distance to the banks.
- A follower with the trainer peaked at 2.6 to 3.0 GiB, against about 2.0 without it.
- Nothing moves work away from a slow bank, or a bank's downloads away from a slow follower.

# The lap of 240 banks on the faster step

**The question, written before the run.** [The new kernels](branch-kernels.md) and [the pool of workers](stragglers.md) were timed on one machine.
Does a deployment of 240 banks with 2M rows each, with scorers and with replicas on shared 8-core machines, now take 7.5 s a turn, and do its votes and its model stay the same?
If not, what does the leader wait for? The banks need over 300 GiB, and the replicas need links of their own.

**The answer: 8.2 s a turn instead of 11.4, with the same votes and model. The goal of 7.5 s is missed,** and on equal machines the gain is only a tenth.

## The deployment

One run on 17 shared Zen 4 machines of 8 cores: 3 replicas, and 240 banks on the other 14, at 1 Gbit/s and 30 ms. Every member ran the users' commands. The banks had 2M rows on average, 24 had 5% poisoned rows, and 42 ran `bank serve` at 10 requests a second.
The replicas ran d5e23bac with a timer around each part of a step, and the banks 94aba3c7, which has the same training code. 0.5.0's column is an earlier run with the same data on other machines, which also had a flag and a partition.

| | 0.5.0 | Now | Goal | Limit |
|---|---:|---:|---:|---:|
| Lap to its final release, minutes | 53.7, with 28 retrained turns | **33.5** | 30 | about 16 |
| Mean turn with its hand-off, s | 11.4 | **8.2** | 7.5 | about 4 |
| Step, ms: median; mean; p99 | 81; 97; 287 | **63; 68; 180** | 55; 60; 120 | 33 |
| Mean hand-off, s | 1.20 | **0.96** | 0.8 | 0.33 |
| Share of the leader's time that its host took | 4 to 10% | 0.6% | | |
| Honest turns kept | all | 216 of 216 | | |
| Poisoned banks refused; accepted | 12; 12 | 12; 12 | | |
| Final PR-AUC | 0.92 at one bank | 0.92, 0.91, 0.91 at three | | |
| Recall at 0.1%; of which the trigger hides | 87.4%; 0.2% | 88.4, 86.6, 86.8%; 0, 0.4, 0.6% | | |

| Seconds | Count | Half | 90% | 99% | Last | Mean |
|---|---:|---:|---:|---:|---:|---:|
| Turn | 241 | 7.80 | 9.84 | 12.9 | 14.9 | 8.20 |
| Its steps | 241 | 6.91 | 8.72 | 11.7 | 13.6 | 7.27 |
| Of which the leader waits | 241 | 0.35 | 0.97 | 3.96 | 4.89 | 0.54 |
| Hand-off | 240 | 0.89 | 1.10 | 3.34 | 4.91 | 0.96 |
| Release, opened to accepted | 3 | 25 | | | 29 | 23 |

The fastest replica led the whole lap, with no change of leader. Before the lap, the slowest one won an election and was replaced after 34 s, while a benchmark loaded all three machines.

## Where the time goes

`bench ring` samples every machine's counters, which a deployment does not. It ran 40 turns on the same machines, with 778e3dfc's training code. The banks whose turn it did not reach had 10,000 rows.

```sh
ringvet bench ring --machines ... --model routed --banks 240 --rows 2000000 --idle-rows 10000 --zipf 0 --malicious-banks 24 \
    --seed 9102 --warmup-turns 2 --turns 40 --output output
```

It kept 38 of 38 honest turns and refused 2 of 2 `heavy` ones. [benchmarks/README.md](../benchmarks/README.md#roofline) defines the limits.

| Seconds | Measured | Limit | Ratio | Matrix | Memory | Link | Round trips |
|---|---:|---:|---:|---:|---:|---:|---:|
| A turn's 113 steps | 7.58 | 3.53 | 2.1 | 2.30 | 0.49 | 2.24 | 3.53 |
| A hand-off | 0.86 | 0.33 | 2.6 | 0.01 | 0.01 | 0.25 | 0.06 |
| All turns | 337 | 154 | **2.2** | | | | |

Times count from a turn's last step, and shares last until 90% of the members had finished.

| Phase | Members | Half; 90%; last, s | Computing; sending; disk; waiting, % | Waits for | Why the last was last |
|---|---|---|---|---|---|
| Steps, from the first | leader | 7.31 | 92; 31; 0; 8 | the bank's next frame | |
| | training bank | | 35; 30; 0; 65 | the leader's reply | |
| Candidate sealed | leader | 0.14 | 100; 60; 1; 0 | | |
| Delta stored and checked | followers | 0.38; 0.52; 0.52 | 99; 59; 2; 1 | the delta | more computing 21, a slower machine 15, other 4 |
| Delta downloaded | committee | 0.38; 0.46; 0.46 | 56; 37; 0; 20 | the entry and the delta | waiting 22, a slower machine 15, more computing 3 |
| Verdict signed | committee | 0.54; 0.72; 0.72 | 99; 6; 0; 1 | | a slower machine 22, a late start 14, other 4 |
| Decision recorded | leader | 0.66 | 54; 18; 1; 45 | verdicts, receipts and etcd | |
| Next turn's first step | next bank | 0.83 | 71; 11; 1; 24 | the opening, and a round trip | |

| Turns | Steps, s | Leader computes | Leader waits | Bank computes |
|---|---:|---:|---:|---:|
| Fastest 10% | 6.70 | 6.36 | 0.34 | 1.66 |
| Middle half | 7.30 | 6.93 | 0.37 | 2.34 |
| Slowest 10% | 10.1 | 7.66 | 2.44 | 6.82 |

**The tail is now slow banks,** which computed three times as long for as many rows.

0.5.0 then ran the first 24 of those turns on the same machines, with the same leader, once:

| | 0.5.0 | Now |
|---|---:|---:|
| Mean turn, s | 9.57 | **8.69** |
| Step, ms: median; mean; p99 | 71; 77; 187 | 61; 69; 182 |
| Mean hand-off, s | 0.88 | 0.86, over 40 turns |

**So the code gains about a tenth, and the hand-off nothing.** The rest of the difference from 11.4 s is the hosts, and the slower replicas that led a quarter of that run's turns.

## Why a ring's step is longer than the probe's

0.5.0's step in one process on 7 threads, in ms. Each row adds to the one above.

| | Idle AVX2 machine, three runs | The leader's machine, three runs | The same, now |
|---|---|---|---|
| The probe: 4 steps of uniformly random rows | 72, 68, 65 | 63, 64, 67 | 45, 47, 46 |
| Generated rows, whose routes are uneven | 77, 71, 67 | 65, 62, 64 | 48, 49, 48 |
| The stream sample | 76, 74, 69 | 69, 65, 69 | 50, 54, 51 |
| 1,200 repair rows, which most turns have | 81, 79, 73 | 70, 70, 68 | 52, 55, 53 |
| Median in a ring | 88, 78, 75 | 71 | 61 to 63 |

So the probe leaves out 3 to 16% of the work. On one machine, little else is added. On separate ones, the event loop also holds the GIL for about a tenth of the time, and the tunnel and etcd take 0.3 of a core.
The earlier run's 81 ms, against a probe of 57 to 60, also had slower leaders and more steal, which were not measured apart.

## Each change by itself

`benchmarks/step_speed.py` on an otherwise idle 32-core machine with **only AVX2**, 7 threads, median ms in three runs. Each row adds to the one above. The host withheld 3, 176 and 28 CPU seconds during those runs.

| Code | Step |
|---|---|
| 0.5.0, alternating with the others | 68.5, 68.0, 81.2 |
| The bank's explicit gradients (95564f2f) | 70.2, 69.2, 81.8 |
| The pool of workers (1d4c4b48) | 69.8, 71.0, 87.8 |
| The dense kernels (c3a4e86e) | 68.8, 65.7, 80.1 |
| The branches' kernels (c118f27c) | 66.4, 69.1, 63.6 |
| Long polling (ed9bb2a1) | 64.2, 65.2, 65.1 |
| bfloat16, which this processor lacks (62ce1fa0) | 63.5, 69.7, 64.6 |
| All | 65.1, 92.0, 65.3 |

**With only AVX2 the gain is about 5%, and no single change exceeds the noise.** The larger gains need VNNI and bfloat16: [dense-kernels.md](dense-kernels.md) and [branch-kernels.md](branch-kernels.md) time each there.
With 5% of emulated steal, 0.5.0 slowed by 14, 22 and 12%, and this code by 17, 16 and 13%, where the goal is 10.

A ring of 8 banks on that machine, with the leader on 8 cores, gained nothing in eight alternating runs of six turns ([the command](../docs/results.md#one-machine-with-only-avx2)):

| Mean turn, s | |
|---|---|
| 0.5.0 | 9.55, 9.55, 9.55, 9.29, 9.53, 10.26, 10.09, 9.79 |
| 163d81aa | 9.21, 9.94, 10.22, 9.39, 9.82, 8.99, 9.53, 9.48 |

`simulate` with the small model took 43, 43 and 54 s in 0.5.0, and 43, 59 and 45 s now (24 banks of 20,000 rows, 2 laps).

The bank's tail had used autograd for each selection, and for the gradient of each step with repair rows, for which the leader waits. Both now use NumPy. That part of a bank's step takes about 0.6 ms in a loop, and was not timed in a ring by itself.

## What failed

These rotated turn by turn within one ring on one Zen 4 machine, five or six turns each. Cells are the mean step in ms.

| | 7 threads, where the round trip limits | 5 threads, where the leader limits |
|---|---:|---:|
| Unchanged | 53.1 | 62.4 |
| The stream sample on another thread | 52.7 | 60.5 |
| All queued frames in one call of the training thread | 53.0 | 63.0 |
| One more thread, on the spare core | 54.2 | 60.1 |

Single turns differ by more than these, so none was kept.

## What stands in the way

Mean ms of a step in the deployment, which screened 8,950 rows on average:

| Before the outputs are sent | | During their round trip | |
|---|---:|---|---:|
| Backward pass | 10.8 | Screening | 23.7 |
| Shared update | 1.0 | The branches' update | 8.8 |
| Forward pass | 8.6 | The stream sample | 2.5 |
| Decoding and encoding | 0.6 | Other frames, and the selection | 2.8 |
| Sum | **21.0** | Sum | **37.8** |

From sending the outputs to receiving their gradient took 36.2 ms at the median and 39.5 on average, of which the link's delay is 31.

1. **Two limits now coincide.** A step takes the left sum plus the larger of the right sum and the round trip: about 60 ms either way. Faster screening alone gains nothing, and neither does a faster bank.
2. **The two passes must fall from 19 to about 14 ms** for a median of 55. The branches' inner loop already runs at [the processor's rate](branch-kernels.md#roofline). Hiding them in the round trip needs `pipeline_depth = 2`, which costs quality.
3. **The p99 of 120 ms cannot be met by this protocol.** A turn's first step is 1% of its steps, and has two round trips and up to three screenings. It takes 173 ms, and the fourth, which waits for the window to open, 138. The steps from the fifth on have a p99 of 143.
4. **A hand-off's median of 0.83 s** is a chain with no large link: 0.14 to seal, 0.24 to download, 0.16 for the median verdict, 0.12 to decide and 0.17 to start.

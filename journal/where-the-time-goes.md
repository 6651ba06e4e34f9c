# Where the time goes

The main job is one vetted lap of 240 banks with 2M rows each, on the routed backbone, with 3 replicas, links of
1 Gbit/s and 30 ms, and 24 malicious banks. Until now only 40 of its turns had been run.
[lap-speed.md](lap-speed.md) has the newest tables, and this file those of 0.5.0.

**The questions that need more than one machine**, written down before the runs: how long does the whole lap take, how far is that from
what the hardware allows, which machines are waited for, and what breaks after the first 40 turns? And do start-up, the experts'
publication and the replicas' links hold with 1,000 banks? Either ring needs about 200 GiB of memory, and the replicas need links of their own.

Each run had 13 AMD EPYC virtual machines with 8 cores, 32 GiB, bfloat16 and VNNI: 3 for the replicas, of which the leader uses 7 threads,
and 10 for the banks. **Their hosts are shared, and at times took over half of a machine's time.** Their traffic crosses tunnels that use their cores, and one connection carried 430 to
680 Mbit/s. Each column is one run, so a difference under a quarter says nothing about the code.
[benchmarks/README.md](../benchmarks/README.md#where-the-time-went) defines the measures.

```sh
ringvet bench ring --machines ... --model routed --banks 240 --rows 2000000 --zipf 0 --malicious-banks 24 \
    --seed 100 --warmup-turns 1 --turns 239 --release-interval 100 --output output
ringvet bench ring-report output-*
```

| Run | Commit | What differs |
|---|---|---|
| 1 | cf2c3aff | Before the work on speed. A turn is 113 steps of 16,000 rows, all 1.8M training rows. A first start. Stopped once it could not have ended in the time available. |
| 2 | ec8c7cf5 | The same turns (`--steps 113 --batch-rows 16000`) and machines, with the int8 kernels and most of the work on the step and the hand-off. Generated files were reused. **I killed the leader in the vote of turn 155,** because its host was taking a fifth of its time. |
| 3 | 4ac59879 | The new default schedule, 113 steps of 8,000 rows. Other machines, and a first start. Stopped for run 4. |
| 4 | 86e907fb | As 3, with all the work on speed, a warm cache, `--slow-banks 24 --slow-mbit 50 --kill-leader-turn 100`, and the worst replica machine replaced. Its start includes 45 s of waiting for that machine. |
| 5 | 2c03d85a | `--banks 1000 --rows 100000 --seed 101`, with Zipf sizes, 100 malicious and 100 slow banks, and the leader killed in turn 100. Turns have 64 steps of 1,536 rows. It has the first int8 kernels, and little of the work on the hand-off. |

**The questions of the later runs**, also written down first: with 1,000 banks whose turns have 2M rows, do the replicas' links hold at the
new turn rate, what do panels and slow banks add to the hand-off, how soon after a leader's death is a turn accepted, and does leadership leave a slow machine?
The ring needs about 300 GiB even if only the banks that train have their full size, so it takes 14 machines for the banks and 3 for the replicas.

## The time and the limit

| | 1: before | 2: whole lap | 3: default | 4: default, with faults | 5: 1,000 small banks |
|---|---|---|---|---|---|
| Measured turns | 58 | 239 | 59 | 147 | 135 |
| Minutes a lap | 162, extrapolated | **73** | 57, extrapolated | 56, extrapolated | 165, extrapolated |
| Seconds of all turns: measured / limit | 2352 / 935 = 2.5 | 4383 / 1558 = 2.8 | 843 / 235 = 3.6 | 2075 / 629 = 3.3 | 1338 / 303 = 4.4 |
| A turn's steps: mean / limit | 37.6 / 15.8 = 2.4 | 16.5 / 6.11 = 2.7 | 12.7 / 3.63 = 3.5 | 12.8 / 3.78 = 3.4 | 7.14 / 1.92 = 3.7 |
| That limit's parts: matrix + memory, link, round trips | 15.4 + 0.40, 5.05, 3.54 | 5.66 + 0.45, 5.38, 3.77 | 2.60 + 0.36, 2.38, 3.63 | 2.30 + 0.35, 3.59, 3.78 | 0.54 + 0.21, 0.33, 1.92 |
| A hand-off: mean / limit | 2.92 / 0.35 = 8.3 | 1.81 / 0.41 = 4.4 | 1.53 / 0.34 = 4.4 | 1.37 / 0.50 = 2.7 | 2.80 / 0.33 = 8.5 |
| Kept rows an hour | 138M | 316M | 197M | 193M | 32M |
| Step, ms: median / p99 / slowest | 265 / 1654 / 7072 | 125 / 429 / 1239 | 87 / 507 / 2088 | 84 / 450 / 2167 | 96 / 296 / 896 |
| Turn, s: the same | 34.3 / 151 / 227 | 16.9 / 35.6 / 39.0 | 12.5 / 37.4 / 39.3 | 10.4 / 35.5 / 56.9 | 9.31 / 17.6 / 19.6 |
| Turn of a bank at 50 Mbit/s |  |  |  | 18.5 / 40.8 / 42.1 | 11.0 / 17.9 / 18.4 |
| Hand-off, s | 2.57 / 6.89 / 7.07 | 1.58 / 5.30 / 6.04 | 1.45 / 3.02 / 3.16 | 1.25 / 2.96 / 4.03 | 2.50 / 6.15 / 6.43 |
| Honest turns kept | 50 of 50 | 215 of 215 | 51 of 51 | 129 of 129 | 121 of 121 |
| `heavy` turns refused | 8 of 8 | 24 of 24 | 8 of 8 | 17 of 17 | 13 of 13 |
| Votes that went to a panel | 0 | 0 | 0 | 0 | 0 |
| Releases | none yet | 1 accepted | none yet | 1 accepted | none yet |

Run 4's first leader had a quiet host. Its 99 turns took 11.0 s on average, slow banks included: 44 minutes a lap and 238M rows an hour. The second leader lost 13 to 16% of
its time, and its steps took 18 s. The failover itself took 3.0 s to the first step.

**The limit** of a turn's steps is the largest of three times: the arithmetic at the best matrix rate that a replica measured, plus the optimizer's
memory traffic; the frames at the measured rate of one connection; and one round trip for each step. A hand-off's limit is the sum of
the delta's copies over the replicas' links, two round trips, the sealing's memory traffic and one search. Runs 2 to 5 use the int8 rate, so **their limits are
lower**: against run 1's limit, run 2 is at 1.2. The probes themselves are noisy. The same kind of machine gave 320 to 1,400 GFLOP/s in bfloat16 and 750 to 2,690 in int8, and
the best of those would make run 1's ratio 4.9. A first version took the leader's own probe, and gave run 2 a limit that its turns were below.

## When the machines finished

Seconds at which half / 90% / the last of the members had finished. A phase that repeats has the median of its occurrences, and in brackets the
99th percentile of the last member. Of 7 verifiers or 2 followers, 90% is the last.

| Phase | Members | Since | 1: before | 2: whole lap | 4: default | Why the last was last, in run 2 |
|---|---|---|---|---|---|---|
| Files generated and loaded | banks | the start | 99.6 / 109 / 110 | 79.7 / 87.1 / 159 | 71.2 / 82.6 / 95.8 | a slower machine 1 |
| Expert trained | banks | the start | 275 / 331 / 410 | 260 / 406 / 1165 | 90.8 / 108 / 122 | a slower machine 1 |
| Expert published | banks | the start | 277 / 332 / 412 | 261 / 407 / 1167 | 96.1 / 110 / 124 | a late start 1 |
| Local model trained | banks | the start | 201 / 293 / 392 | 198 / 359 / 1154 |  | a slower machine 1 |
| Steps | leader | a turn's first step | 31.8 (145) | 15.0 (32.4) | 9.43 (38.8) |  |
| Candidate sealed and recorded | leader | a turn's last step | 0.21 (1.89) | 0.22 (0.48) | 0.16 (0.39) |  |
| Delta stored and checked | followers | a turn's last step | 0.59 / 0.71 / 0.71 (2.70) | 0.45 / 0.58 / 0.58 (1.91) | 0.36 / 0.42 / 0.42 (1.15) | a slower machine 104, more to download 48, more computing 47, waiting 12, a busy link 10, a late start 9 |
| Delta downloaded | committee | a turn's last step | 0.64 / 0.81 / 0.81 (2.69) | 0.41 / 0.57 / 0.57 (1.51) | 0.29 / 0.96 / 0.96 (1.94) | waiting 126, a slower machine 100, more computing 9, a busy link 3, a busy machine 1 |
| Verdict signed | committee | a turn's last step | 1.45 / 2.96 / 2.96 (8.20) | 0.76 / 1.25 / 1.25 (4.38) | 0.60 / 1.43 / 1.43 (3.17) | a slower machine 165, a late start 69, more computing 4, waiting 1 |
| Decision recorded | leader | a turn's last step | 1.91 (5.20) | 1.02 (2.81) | 1.04 (2.58) |  |
| End layers committed | training bank | a turn's last step | 1.85 (5.35) | 1.09 (2.66) | 0.97 (2.74) |  |
| Next turn's first step | next bank | a turn's last step | 2.57 (6.89) | 1.58 (5.30) | 1.25 (2.96) |  |
| Release built | leader | a release's opening |  | 11.9 | 7.47 |  |
| Release stored | followers | a release's opening |  | 12.5 / 12.7 / 12.7 | 8.03 / 8.05 / 8.05 | a slower machine 1 |
| Audit signed | panel | a release's opening |  | 17.6 / 20.4 / 20.8 | 12.9 / 15.5 / 18.0 | a slower machine 1 |
| Release decided | leader | a release's opening |  | 20.9 | 18.1 |  |

## What they did until 90% had finished

Percent of the time computing / sending / on disk / waiting. The first three overlap. A bank's background jobs are not in its own share; its machine
was about 65 to 95% busy during the start.

| Phase | Members | 1: before | 2: whole lap | 4: default | Waits for |
|---|---|---|---|---|---|
| Files generated and loaded | banks | 24 / 1 / 12 / 64 | 31 / 1 / 10 / 59 | 30 / 2 / 20 / 50 | a core |
| Expert trained | banks | 1 / 2 / 3 / 94 | 1 / 3 / 0 / 96 | 2 / 6 / 1 / 91 | its job, which queues for a core |
| Expert published | banks | 6 / 2 / 11 / 81 | 6 / 5 / 1 / 88 | 3 / 2 / 1 / 93 | a batch and its panel |
| Local model trained | banks | 1 / 2 / 2 / 95 | 1 / 2 / 0 / 97 |  | its job, which queues for a core |
| Steps | leader | 89 / 16 / 0 / 11 | 91 / 35 / 0 / 9 | 87 / 30 / 0 / 13 | the bank's next frame |
| Steps | training bank | 47 / 15 / 0 / 53 | 47 / 34 / 0 / 53 | 32 / 29 / 0 / 68 | the leader's reply |
| Steps | followers | 17 / 1 / 0 / 82 | 19 / 2 / 0 / 80 | 17 / 3 / 0 / 82 | the candidate |
| Steps | committee | 1 / 2 / 1 / 97 | 1 / 3 / 0 / 95 | 2 / 3 / 0 / 95 | the candidate |
| Candidate sealed and recorded | leader | 100 / 5 / 1 / 0 | 100 / 48 / 1 / 0 | 100 / 58 / 1 / 0 | the bank's completion, and etcd |
| Delta stored and checked | followers | 86 / 52 / 5 / 7 | 85 / 51 / 5 / 5 | 90 / 67 / 4 / 2 | the delta |
| Delta downloaded | committee | 30 / 24 / 1 / 54 | 46 / 39 / 0 / 28 | 40 / 35 / 0 / 41 | the entry and the delta |
| Verdict signed | committee | 84 / 2 / 3 / 14 | 87 / 4 / 0 / 12 | 95 / 5 / 0 / 5 | the parent, or a core |
| Decision recorded | leader | 27 / 11 / 1 / 69 | 44 / 14 / 1 / 54 | 38 / 15 / 1 / 60 | verdicts, receipts and etcd |
| End layers committed | training bank | 3 / 3 / 1 / 94 | 4 / 6 / 0 / 89 | 3 / 8 / 0 / 89 | the decision |
| Next turn's first step | next bank | 70 / 2 / 3 / 27 | 52 / 9 / 1 / 38 | 67 / 27 / 1 / 20 | the opening, and its first round trip |
| Release built | leader |  | 99 / 19 / 1 / 0 | 100 / 12 / 0 / 0 | stored deltas |
| Release stored | followers |  | 61 / 57 / 2 / 16 | 74 / 71 / 1 / 4 | its delta |
| Audit signed | panel |  | 49 / 30 / 3 / 27 | 50 / 39 / 1 / 23 | the release, and its own turn's jobs |
| Release decided | leader |  | 100 / 29 / 0 / 0 | 94 / 14 / 0 / 5 | audits |

## Why the last were last

| Run | Turns | Steps | Leader computes | Leader waits | Bank computes | Forward rows | Leader's steal |
|---|---|---|---|---|---|---|---|
| 1 | Fastest 10% | 25.7 | 24.2 | 1.50 | 9.35 | 1,853,200 | 0% |
| 1 | Middle half | 31.8 | 28.5 | 3.34 | 16.9 | 1,985,787 | 2% |
| 1 | Slowest 10% | 86.5 | 75.8 | 10.7 | 30.5 | 1,943,600 | 18% |
| 1 | Slowest | 221 | 220 | 0.72 | 17.7 | 2,079,200 | 46% |
| 2 | Fastest 10% | 11.8 | 11.4 | 0.41 | 5.02 | 1,943,600 | 1% |
| 2 | Middle half | 15.3 | 14.6 | 0.70 | 6.71 | 1,991,732 | 5% |
| 2 | Slowest 10% | 27.1 | 20.5 | 6.62 | 16.0 | 1,802,394 | 17% |
| 2 | Slowest | 35.3 | 10.9 | 24.3 | 33.2 | 854,033 | 5% |
| 4 | Fastest 10% | 7.90 | 7.47 | 0.43 | 2.11 | 970,022 | 0% |
| 4 | Middle half | 10.8 | 9.54 | 1.22 | 4.46 | 966,666 | 2% |
| 4 | Slowest 10% | 27.7 | 23.9 | 3.72 | 5.40 | 940,127 | 25% |
| 4 | Slowest | 54.8 | 54.7 | 0.12 | 1.95 | 904,000 | 56% |

- **The leader is busy**, for nine tenths of the steps, which are nine tenths of the lap. No other machine needs less to do.
- **The tail is slower machines, and the ring takes the pace of one.** Each kernel waits for its slowest thread, so a leader that loses 46% of its time was 8 times slower in run 1,
  and one that loses 56% was 7 times slower in run 4. A bank that needs 4 s a turn on a quiet machine needed 33 s for half of the rows with 57% stolen.
  Repair rows add at most 15%, and disks never mattered.
- **A verifier at 50 Mbit/s** was the last to download in half of run 4's turns. It moves the last download from 0.4 s (run 3) to 1.0 s. The vote does not need it, but waits
  a quarter longer for it, and does need it as the next bank.
- **The start** waits for every bank, so one slow machine made it 159 s in run 2, when 90% were ready after 87 s. The same machine's experts took 19 minutes. Turns do not wait for experts.
- From the decision to the next first step took 0.66 s in run 1, 0.56 s in run 2, 0.40 s in run 3 and 0.2 s in run 4, as differences of medians.
  Only run 4 sends its first batch early and [warms up the connection](hand-off-speed.md).

Run 2 did not slow down with age. Its leader's time follows what the host took, and fell when another machine led:

| Turns | Leader computes | Leader's steal | Median hand-off | Fullest machine, GB |
|---|---|---|---|---|
| 1 to 40 | 12.5 | 4% | 1.59 | 21.8 |
| 41 to 80 | 15.2 | 8% | 1.42 | 20.9 |
| 81 to 120 | 15.0 | 9% | 1.62 | 21.2 |
| 121 to 160 | 19.9 | 17% | 1.64 | 21.0 |
| 161 to 200 | 14.1 | 3% | 1.52 | 21.9 |
| 201 to 239 | 14.0 | 2% | 1.61 | 21.6 |

## What broke, and what grows with the ring

| Found | Change | Effect |
|---|---|---|
| An idle bank held 1.15 GB, and 0.2 GB more after its turn. 24 of them were on course to exceed 32 GiB late in the lap, so run 1 got swap, of which it used 0.1 GB. | A bank returns its free heap after loading and when it goes idle, and Arrow allocates from that heap. | One loaded bank: 840 to 620 MB. The fullest machine: 29 GB and rising in run 1, and 21 to 22 GB throughout run 2, which also has smaller verifiers. |
| Replicas keep every delta, at 30 MB: 7 GB a lap, 30 GB at 1,000 banks, or 260 GB a day at 10 s a turn. | Objects of 8 MiB or more are stored as a Zstandard frame. | 30 MB to 7, and a keyframe 120 to 34. A write takes about 70 ms on two threads, beside the replica's checks. A read takes 50 ms more, so a rebuild from 64 deltas takes 3 s more. |
| A new leader folded every stream summary and parsed all evidence before it opened a turn. The opening turns, a quarter of the banks, are measured again at each doubling. | Followers do both every 10 s. | From the new leader's first record to the start of training: 2.7 s in run 5 and 2.4 s in run 2 without it; 1.1 s in run 4 with it, on a machine with 56% stolen. |
| The charter is one entry of at most 2 MiB, which holds about 2,400 certificates. The error blamed the schema. | The error gives the count that fits, and names `member admit`. | |

Zstandard's own streaming writers were a wrong turn. `read_to_iter` crashed with worker threads, and `stream_writer` replaced the error of a full disk with its own.
Setting Arrow's pool in Python left 85 MB in its default allocator, which the environment variable avoids.

These were measured and left alone:

| What | 240 banks | 1,000 banks |
|---|---|---|
| The first turn opens, after generating and loading the files | 110 s | 109 s, with a twentieth of the rows in each bank |
| From the last expert's training to its acceptance | 2 s | 1 s. Training 100 experts and local models on each machine took 15 minutes. |
| A state snapshot, of which each turn sends one | 0.22 MB after 42 turns | 0.52 MB after 8 turns, and 3 ms to write. Experts and a lap's checkpoints will add about 1.2 MB. |
| A follower's cores during the steps, with its scrubbing and the banks' pings | 0.2 | 0.3 |
| Median hand-off of runs 1 and 5, which also differ in code and load | 2.6 s | 2.5 s |
| Calibrating a bank's score on 70,000 rows, on a busy Xeon | 1.2 CPU seconds | 3.7 s and 0.9 GB more. 3,500 experts take 13 s and 3.6 GB more. |

So nothing in a turn was seen to grow with the ring.

## 1,000 banks whose turns have 2M rows

```sh
ringvet bench ring --machines ... --model routed --banks 1000 --rows 2000000 --idle-rows 10000 --zipf 0.3 --malicious-banks 100 \
    --attack obstructing_verifiers --slow-banks 100 --slow-mbit 50 --seed 8102 --warmup-turns 1 --turns 130 --kill-leader-turn 10
```

The machines were as above, 3 and 14, and the hosts took up to half of the time of some. The first 145 banks of the lap had their full size, from 1.4M to over 6M rows, and the other 855 had 10,000 rows.
The attackers poison their turns and fail honest ones, so that votes reach panels. No release is due in a ring of 1,000 before turn 500.

| Run | What differs | Turns | Seconds a turn | Hand-off: median / p99 |
|---|---|---|---|---|
| 6 | A first start, before the later work on the step. Experts trained beside the turns for 12 minutes. The leader was killed in turn 25. | 51 | 19.3 | 1.76 / 9.31 |
| 7 | With that work, and cached experts. Stopped, since two replicas' hosts took 40% of their time. | 14 | 15.1 | |
| **8** | As 7, with those two replaced by **the quietest two of five other machines** | 102 | **10.6** | **1.46 / 6.16** |

Run 8 kept 87 of 87 honest turns and refused 14 of 14 malicious ones, at 212M kept rows an hour. Seven votes went to a panel, and one review dismissed its objections.
**A lap would take 177 minutes, extrapolated from 102 turns, against the goal of 120.** At that rate one of 240 banks would take 42, against 30. That ring was not run again.
The run had the early verdict and the paused panel seats, which [gained nothing](hand-off-speed.md#the-second-round) and were removed. These are its tables, in seconds:

|  | Measured | Limit | Ratio | matrix | memory | link | round_trips |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| A turn's steps | 8.84 | 3.03 | 2.9 | 2.52 | 0.34 | 2.90 | 3.03 |
| A hand-off | 1.82 | 0.45 | 4.0 | 0.01 | 0.01 | 0.37 | 0.06 |
| All turns | 1081 | 355 | 3.0 | - | - | - | - |

| Phase | Members | Since | Count | Half | 90% | Last | Last, p99 | Why the last was last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Files generated and loaded | banks (1000) | the start | 1 | 25.3 | 35.3 | 63.2 | 63.2 | a slower machine 1 |
| Expert trained | banks (1000) | the start | 1 | 35.7 | 51.6 | 99.4 | 99.4 | a slower machine 1 |
| Expert published | banks (1000) | the start | 1 | 77.6 | 102 | 106 | 106 | a late start 1 |
| Steps | leader (1) | a turn's first step | 101 | 7.80 | 7.80 | 7.80 | 20.6 |  |
| Candidate sealed and recorded | leader (1) | a turn's last step | 101 | 0.15 | 0.15 | 0.15 | 0.35 |  |
| Delta stored and checked | followers (2) | a turn's last step | 101 | 0.32 | 0.39 | 0.39 | 0.69 | more computing 45, a slower machine 20, waiting 17, a busy link 11, more to download 5 |
| Delta downloaded | committee (7) | a turn's last step | 101 | 0.32 | 1.11 | 1.11 | 2.66 | a slow link 64, a slower machine 20, more computing 8, waiting 5, a busy link 4 |
| Verdict signed | committee (7) | a turn's last step | 101 | 0.60 | 1.46 | 1.46 | 3.23 | a late start 59, a slower machine 34, a slow link 4, more computing 2, more to download 1, waiting 1 |
| Panel's verdict signed | panel (21) | a turn's last step | 7 | 4.04 | 6.38 | 10.5 | 12.9 | a slow link 7 |
| Decision recorded | leader (1) | a turn's last step | 101 | 1.14 | 1.14 | 1.14 | 5.31 |  |
| End layers committed | training bank (1) | a turn's last step | 87 | 1.36 | 1.36 | 1.36 | 5.41 |  |
| Next turn's first step | next bank (1) | a turn's last step | 99 | 1.46 | 1.46 | 1.46 | 6.16 |  |

| Phase | Members | Computing | Sending | Disk | Waiting | Own cores | Machine's load | Waits for |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Files generated and loaded | banks | 14% | 3% | 12% | 71% | 0.1 | 78% | a core |
| Expert trained | banks | 2% | 10% | 5% | 83% | 0.0 | 79% | its job, which queues for a core |
| Expert published | banks | 1% | 5% | 1% | 93% | 0.0 | 33% | a batch and its panel |
| Steps | leader | 77% | 34% | 0% | 23% | 5.0 | 67% | the bank's next frame |
| Steps | training bank | 44% | 33% | 0% | 56% | 0.7 | 17% | the leader's reply |
| Steps | followers | 30% | 4% | 0% | 68% | 0.4 | 8% | the candidate |
| Steps | committee | 3% | 3% | 0% | 94% | 0.0 | 8% | the candidate |
| Candidate sealed and recorded | leader | 100% | 61% | 1% | 0% | 3.7 | 52% | the bank's completion, and etcd |
| Delta stored and checked | followers | 98% | 70% | 2% | 1% | 1.9 | 30% | the delta |
| Delta downloaded | committee | 46% | 37% | 0% | 35% | 0.5 | 20% | the entry and the delta |
| Verdict signed | committee | 93% | 4% | 0% | 6% | 1.8 | 37% | the parent, or a core |
| Panel's verdict signed | panel | 50% | 48% | 0% | 21% | 0.7 | 28% | the parent and the delta |
| Decision recorded | leader | 49% | 29% | 0% | 42% | 1.0 | 17% | verdicts, receipts and etcd |
| End layers committed | training bank | 3% | 10% | 0% | 87% | 0.0 | 12% | the decision |
| Next turn's first step | next bank | 62% | 20% | 4% | 26% | 0.8 | 24% | the opening, and its first round trip |

|  | Count | Median | 90% | 99% | Slowest |
| --- | ---: | ---: | ---: | ---: | ---: |
| Step, ms | 10,129 | 71.0 | 138 | 243 | 868 |
| Turn with its hand-off, s | 89 | 9.15 | 12.9 | 17.4 | 18.3 |
| Turn of a slow bank, s | 13 | 17.3 | 22.1 | 24.4 | 24.7 |
| Hand-off, s | 99 | 1.46 | 2.65 | 6.16 | 10.2 |

| Turns | Steps | Leader computes | Leader waits | Bank computes | Forward rows | Leader's probe, µs | Leader's steal |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Fastest 10% | 5.72 | 5.43 | 0.30 | 1.94 | 727,600 | 112 | 0% |
| Middle half | 7.94 | 7.25 | 0.69 | 3.47 | 896,871 | 107 | 1% |
| Slowest 10% | 16.4 | 6.72 | 9.65 | 6.78 | 554,778 | 106 | 1% |
| Slowest | 20.7 | 6.38 | 14.3 | 14.9 | 427,626 | 99 | 0% |

| Votes | Count | Median hand-off |
|---|---|---|
| Unanimous among the recorded verdicts | 36 | 1.13 |
| With a dissent, so that five of the other six must pass | 43 | 1.77 |
| Refused | 14 | 1.13 |
| By a panel | 7 | 5.46 |

- **The replicas' links hold** in the steps, where the leader sends for a third of the time. They bound the hand-off: the median verifier has the delta 0.17 s after the seal, and a panel of 21 needs 1 GB.
- **A killed leader's turn** opened again after 0.7 s, and was decided 11.7 s after the kill. It was an attacker's, so the next accepted turn came after 19.8 s. In run 6 it was an honest one: open after 0.5 s, and
  accepted after 27.1 s, of which the turn and its panel took 26.6. So a failover adds about a second to the repeated turn, where the goal allows 5.
- **Leadership leaves a slow machine:** [slow-leader.md](slow-leader.md).
- **The start.** The first turn opened after 128 s in run 6, and after about 65 s with cached files. In run 6, the 90th percentile of the experts was published a second after that of their training. In run 8,
  all 1,000 submissions were ready within 100 s, and the last review ended 7 s later.
- **Memory.** The fullest machine, with 72 banks, used 23 GB in run 6 and 17 GB in run 8. The largest bank's peak was 2.4 GiB in run 6, and nothing was done about it.
- `benchmarks/export_speed.py --model small --rows 20000 --experts 1000` now completes, with a first export of 9.5 s on a busy Xeon. Its authors all asked for the state at once, which a replica serialized anew for each,
  and their one event loop missed their heartbeats. Replicas now keep the last snapshot, and the script has longer timeouts.

## What is open, and what stands in the way

No run is within twice its limit. Run 8 is at 3.0, and 2 hours would need 7.2 s a turn instead of 10.6.

1. **The leader computes for 6.8 s of a turn,** at about 68 ms a step on 7 threads, against 2.9 s of arithmetic and memory. That alone nearly fills the goal. A leader with more cores was not available for a ring on separate machines.
2. **It now also waits for 2.0 s,** for slow links and for banks on slow hosts. A slow bank's turn takes 17 s where the others' take 9, so 13% of the turns add a tenth to the lap.
3. **The hand-off's median is set by the fifth verifier and the next bank.** The median verdict is signed after 0.60 s and the last after 1.46 s, mostly behind a slow link. A dissent makes the vote wait for one more.
4. **Panels set the p99,** at 3.6 to 4.6 s each, of which three links need 2.7. The goal of 1.5 s is out of reach while over 1% of the votes go to a panel that must download the parent.
5. **The round trips come next,** with 3.0 s of a turn, and then one connection's rate, with 2.9 s.
6. **No release and no rollback ran at 1,000 banks,** and the banks that only sat on panels were small. A release of 240 deltas was not timed in a ring.
7. **No bank was scoring.** If 1,000 banks follow the releases, they download 40 MB each, and 40 MB of experts the first time: 2 to 4 minutes of all three replicas' links. That is computed, not measured.

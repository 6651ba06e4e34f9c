# Stragglers in the leader's step

## Problem

In a ring of 240 banks the hosts took 4 to 10% of the replicas' time, and a step had a median of 81 ms, a mean of 97 and a p99 of 287. Earlier leaders were 7 times slower with half of their time stolen.
Every kernel and each parallel PyTorch operation was an OpenMP region, which ends only when all threads have entered and left it. The goal was a slowdown of at most twice the share of the cores' time that is taken.

**With emulated bursts that goal is missed in most runs.** The largest gain was elsewhere: on a busy host, a virtual core that has slept waits long to run again, and that cost more than all stragglers.

## Method

`benchmarks/step_speed.py` [replays a default routed turn](../benchmarks/README.md#speed-of-a-step) on 8 virtual cores of a Zen 4 EPYC, under emulated preemption and steal.
The machine was shared, and its real host took from 0 to 50% during this work. Unless stated, one process switched among the variants every 4 steps, so that they met the same host.
A cell then has 12 to 130 steps. Compare cells only within a table, since the kernels became faster between the tables.

A spinning loop showed the real host's bursts while it took 5%: 56% of the lost time was in gaps of 0.5 to 4 ms, 38% in shorter ones, and 6% in longer ones. The emulated bursts therefore last 3 ms.

## Design

- **A pool of workers** (`kernels/workers.py`) replaces the region. One atomic word counts the vacancies of a launch and the workers in it. The first thread that finds no task closes the launch, and the caller waits only for
  those inside. A worker reads the arguments only after it has joined, so a late one never sees freed memory. Each calling thread has its own pool, which inherits its priority and ends with it.
- **PyTorch's operations are serial in a step** (`dedicate_threads_to_kernels`). About 13 small ones were parallel: the shared Adam, the zeroed gradient, the selection of rows, and the stream sample's. None is left.
- **Waiting threads poll for 100 ms**, which spans a round trip, and call `sched_yield` between polls. One that has lost its core to other threads for 1 ms sleeps, and so do all workers when the turn ends.
  `getrusage` tells a context switch from the host's steal.
- **The OpenMP launch stays** wherever kernels alternate with large tensor operations: in a bank's steps, and in local turns.

The results have the same bits on the pool and on the OpenMP team, with any number of threads.

## Each change by itself

Mean milliseconds a step, with 8 threads and 8 ms of idle time between steps. Each emulated disturbance takes 5%.

| Real steal | Disturbance | OpenMP | Pool that polls for 1 ms | Pool that polls for 100 ms |
|---:|---|---:|---:|---:|
| 51% | None | 263 | 216 | **137** |
| | Preemption | 318 | 223 | 153 |
| | Steal | 369 | 237 | 168 |
| 6% | None | 76.8 | 67.1 | **59.7** |
| | Preemption | 101.7 | 71.5 | 71.0 |
| | Steal | 93.6 | 72.3 | 73.2 |

At 6% the p99 without a disturbance was 139, 98 and 78 ms. On a quiet host the first pool was no faster than OpenMP: 65.8 against 66.4 ms with 7 threads. With 15% taken it needed 84.6 against 90.3 ms under preemption,
and 86.7 against 95.3 under steal. **Serial operations alone gained nothing** there: 67.0, 88.5 and 96.7 ms with the OpenMP launch. They are only the pool's precondition.

The polling time, while the host took 25% on average:

| Workers poll, ms | 1 | 5 | 20 | 50 |
|---|---:|---:|---:|---:|
| The caller polls, ms | 20 | 20 | 0.2 | 20 |
| Mean step | 199 | 166 | 127 | **105** |

In a real split turn, with one replica, a bank on three other cores and a round trip of 30 ms, on a quiet host. The replica switched every 6 steps. Median, mean and p99 of about 55 steps:

| Run | OpenMP, 7 threads | Pool, 7 threads | Pool, 8 threads |
|---|---|---|---|
| 1 | 89, 88.5, 111 | 77.5, 79.7, 110 | 76, 79.2, 148 |
| 2 | 85, 86.2, 103 | 77, 78.7, 98 | 73, 75.1, 115 |

**The leader keeps its spare core.** The eighth thread gained 1 to 5% of the mean and had the worse tail in both runs, although this replica served only two banks and no followers.
Without a network it gained 3 to 11%. `thread_count = 8` selects it, and no longer risks a barrier behind the network's thread.

### Against dd8dd35

`step_speed.py --share 0.05 --repeats 2 --steps 24`, with the default 7 threads, alternating on a quiet host. The new version, da319d1f, includes the faster dense and branch kernels.
Cells are the mean step, and the slowdown:

| Run | dd8dd35: none | Preemption | Steal | New: none | Preemption | Steal |
|---|---:|---|---|---:|---|---|
| 1 | 70.8 | 80.0, 13% | 84.9, 20% | 61.4 | 66.4, 8% | 66.5, 8% |
| 2 | 64.5 | 69.2, 7% | 69.0, 7% | 49.5 | 60.9, 23% | 59.7, 21% |
| 3 | 63.2 | 71.9, 14% | 72.4, 15% | 58.4 | 64.5, 11% | 61.2, 5% |

The undisturbed step drifted by as much as the disturbance costs, so these slowdowns do not separate the versions. With the finer alternation and 6% of real steal, 7 threads were slowed by 27 and 42% on OpenMP,
and by 20 and 26% on the pool. 8 threads on the pool were slowed by 11 to 23%.

## Repeating a straggler's tile

238545bd has it for the branches' passes, and the next commit removes it. A late duplicate must not write, since the memory is reused and the weights change. So a kernel marks sections that write only its thread's scratch memory,
which are the two products. The worker ends a section, and the caller revokes it, by swapping the same word. A revoked worker keeps the launch's arguments and scratch arrays until it returns. The caller revokes after a mean tile's time.

| Taken, and the burst | Without | With | Revocations a step |
|---|---:|---:|---:|
| Emulated steal: 5%, 3 ms | 66.1 | 66.4 | 0.9 |
| 10%, 3 ms | 72.2 | 70.5 | 1.6 |
| 5%, 10 ms | 69.3 | 63.9 | 0.5 |
| 10%, 10 ms | 78.3 | 76.5 | 1.0 |
| Real steal: 50%, polling for 1 ms | 197 | 188 | 4.8 |
| 25%, polling for 50 ms | 105 | 113 | 1.6 |

A tile takes 0.65 ms, so noticing and repeating it take about as long as the rest of a 3 ms burst. Half the timeout changed nothing. That gain does not pay for a rule that every kernel's author must keep.
It would pay on hosts whose bursts last 10 ms or more.

## What failed, and wrong guesses

- **The barrier's idle threads were not the problem on a quiet host.** Threads hold a tile for four fifths of a step, so a burst usually meets one that must be waited for anyway.
- **The pool beside libgomp's team** took 81.5 ms a step against OpenMP's 59.9, since that team spins after each small operation. For the same reason a local turn was 1 to 17% slower on the pool.
- **A bank gains nothing** from serial operations and the pool: 9.4 against 9.5 ms a step. With 704 inputs its head's table is a large product, which needs PyTorch's threads.
- **Sleeping early**, so that the scheduler moves a preempted worker to the idle core: with 50 µs for all threads, an undisturbed step took 67.7 ms instead of 61.4. A caller that sleeps after 0.2 ms made no difference once the workers polled.
- **The emulated steal misses the largest effect**, because its sleeping cores wake at once. Long polling showed its gain only when the real host happened to be busy.

## What stands in the way

With 8 threads and 5% of emulated steal, a step of 56.3 ms became 64.3. The goal allows 5.6 ms more:

| Part | ms |
|---|---:|
| The lost time itself, and bursts that stop the caller, which alone runs Python | 3.4 |
| The caller waits for a tile, for no longer than a repetition would take | 0.8 |
| It waits longer: the most that repetition in every kernel could save, though Adam updates in place | 3.8 |

So even perfect repetition would only just meet the goal. With bursts of 10 ms the last row is 8.1 of 12.4 ms.

- Polling workers leave no core idle, so the scheduler does not move a preempted one. With 8 threads, the pool that polled for 1 ms was slowed by only 2 to 8% under preemption, but from a slower step. Moving the worker with `sched_setaffinity` was not tried.
- The caller's core and the spare one still sleep between frames. The kernel's `idle=poll` would keep them awake, and was not tried.
- A leader now uses its threads' full CPU time throughout a turn, also while it waits for the bank for up to 100 ms.
- The goal for a ring, a mean of 60 ms and a p99 of 120, was not measured on separate machines here.

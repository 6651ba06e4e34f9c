# Small steps, and the dense layers as chains

## Problem

`simulate` with the small model took 13% longer than in 0.4.0 (24 banks of 20,000 rows, seed 7303, `--laps 4`: 96 turns and 11,784 steps of 128 rows).
The routed leader's step had a fixed cost of about 50 ms. Figures marked Xeon are from a busy machine whose speed varied by a factor of 1.6 within minutes.
EPYC is an idle 32-core machine with only AVX2.

**The regression was repair.** Two thirds of these turns now have repair rows, for random triggers or the stream check's directions. Their loss went through
autograd on the step's critical path: 7 to 9 ms a step against 5 (Xeon). The stream check also takes 14% of the leader's event loop, and 25 ms of each sealing.

## Changes

Microseconds for a step with repair, both ends in one process on one Xeon core, unless stated:

| Change | What it shortens | Before | After |
|---|---|---:|---:|
| The repair loss has an explicit gradient | The bank, from outputs to gradient | 990 | 330 |
| The head's two passes in NumPy (a step without repair) | The bank, from gradient to the next batch | 2,540 | 2,080 |
| The dense layers as chains | The leader, from gradient to outputs | 2,150 | 1,570 |
| The same for `routed`, 4 threads, ms, less the branches' kernels | Screening; forward; backward | 20; 8.8; 17 | 12; 5.9; 9.3 |
| The fork server prepares Numba, and 8 processes validate the files (EPYC, s, against 0.4.0) | The first turn's start | 12.2, 14.8 | 8.4, 9.0 |
| `make install` compiles the training kernels | A first start, s | 10 to 15 more | |

The branches' kernels were 15% faster in the later `routed` run, so that much of its gain is the machine's. Not timed by themselves: four tasks for each
branch matrix instead of one, NumPy's symmetric product for the stream's moments, and NumPy for varying repair rows.

**A chain** takes a tile of 32 rows through the input layer, the blocks and the detectors, and records each layer's inputs as panels. The backward chain records the output gradients
beside them, so the weight gradients are tasks of 64 x 64 over all rows. Before, each of 24 threads wrote a whole weight gradient, and PyTorch summed them: 66 MB of traffic a step.
Autograd is gone from the step, a routed step has 17 launches of these kernels, and no result depends on the thread count. The small model uses the same kernels.
`SmallBackbone` remains for `tiny` and for processors without AVX2.

## Result

Three alternating runs on the EPYC. 0.4.0's times are those of the whole benchmark command, and the second is its last acceptance plus 4 s.

| | 0.4.0 | 3581fc0f |
|---|---|---|
| `simulate`, s | 100, 73, 74 | 77, 71, 67 |
| Of which before the first turn; from there to the last acceptance | 19, 15, 12; 77, 55, 58 | 9, 9, 8; 64, 58, 56 |

**The regression is gone, but the turns are only as fast as in 0.4.0, and the goal of half the time is missed.**

The routed turn of [int8-kernels.md](int8-kernels.md#whole-turns), with 24 threads and seed 7404, in three alternating runs on an EPYC whose host was not idle. The later version includes other work on the hand-off.

| | 800277e9 | 49913871 |
|---|---|---|
| Mean of two turns, s | 21.8, 17.0, 13.0 | 14.1, **8.2**, 9.3 |
| CPU seconds that the host withheld | 313, 215, 81 | 271, 14, 33 |
| Start-up, the first with empty data caches, s | 41.0, 13.4, 12.5 | 30.5, 11.2, 11.3 |

The host's interference fell from run to run, so the ratio overstates the gain. The one quiet run meets the goal of 9 s, where quiet runs of the earlier version took 9.4 to 9.8 s. With 8 threads, one run took 13.8 s a turn,
which is within the earlier range of 13.3 to 15.5: its step takes 104 ms, against 69 ms of arithmetic and memory traffic. In one process on the Xeon with 8 threads, alternating steps took 69 and 90 ms before, and 58 and 70 ms
after, and the backward pass 14 and 18 ms against 9.5 and 11. The branch update was no faster there.

### Time until `regional` reaches PR-AUC 50

An unvetted ring in one process, with the defaults for 240 banks of 2M rows, a new bank in each turn, and seed 100. The release is the mean of the newer half of the checkpoints, scored
through the first bank's end layers on 200,000 rows. One run:

| Turns | 12 | 24 | 32 | 36 | 40 | 42 |
|---|---:|---:|---:|---:|---:|---:|
| PR-AUC | 30.5 | 40.2 | 44.7 | 47.9 | 49.6 | **50.5** |
| [Before these kernels](step-protocol.md#the-default-batch), with another script | 29.0 | 40.4 | 46.4 | 48.8 | | |

```sh
ringvet bench ring --model routed --generator regional --banks 4 --rows 2000000 --zipf 0 --link 1gbit \
    --threads 24 --bank-threads 2 --turns 2 --warmup-turns 1 --seed 7402
```

In one run each on the EPYC, a vetted default turn took 11.7 and 10.8 s, against 53.5 s in 0.4.0, whose warm-up turn took 59.6 s. So 42 turns take **7.9 minutes against 37, a ratio of 0.21**.
Both are products, and **0.4.0's turn count is assumed**: its schedule had the same quality after 12, 24 and 32 turns, and was never run to 50. These turns have 113 steps, as a tenth of the rows is held out.
This schema has 704 inputs, so the activations alone occupy the link for 45 of a step's 90 ms.

A vetted routed ring (`bench ring --banks 10 --rows 100000 --malicious-banks 2 --attack heavy --steps 32 --batch-rows 4096 --seed 7403`) refused 4 of 4 `heavy` turns and kept 16 of 16 honest ones.

### Other commands

On 8 cores of the Xeon. `demo` took 111 s. `bank export` of a routed model for 2M rows and 240 experts took 7.4 to 7.7 s, and 5.4 to 6.4 s when repeated. `simulate --model routed` on 8 banks of the
same data started its first turn after 9 s, and took 25 to 28 ms for a step of 128 rows. It was stopped after three turns of 24 to 28 s.

### A slow processor's batches

While the window opened, the bank prepared two batches and sent them together, so the second always looked quick. It now sends each as it is ready. In a simulation with the real sessions and virtual time, a bank
that needs 1 s a batch gets its first smaller one at step 4 instead of 16, and 32 steps take 9.0 s instead of 17.5. Slow links, long round trips, slow leaders and pauses are treated as before.
The release of the held batches still gives one quick sample, which enlarges steps 12 to 15.

## What failed, and wrong guesses

- **Drawing the repair rows of 25 steps at once** saved 0.4 ms a step, but changed the random sequence of every seeded ring, and was withdrawn.
- **Rounding alone gives a seeded ring another course.** The same commit with AVX2 and with AVX-512 has other verdicts from its second turn on. Seed 7 of
  `test_turns_of_banks_with_disjoint_column_ranges_are_kept` lost one turn of 36, at a median score of 1.04, under two intermediate versions, and passes under the last. Such rings lose about one turn in 500, so that test can fail on another processor.
  With other draws, 2 of 14 such rings lost a turn, with seeds 1 and 7. Seeds 4, 6 and 7 now run with kernels that should round alike on all AVX2 processors, which no AMD machine has confirmed.
  Seed 1 loses a turn with those, so it keeps the processor's own, and passes with AVX2 and AVX-512 on the Xeon.
- **Two gRPC messages a step instead of four** halve the context switches, and were no faster in a ping-pong test (Xeon, 1.4 against 1.1 ms), since 100 kB then precede the frame that is awaited. gRPC's older poller was slower.
- 6-bit activations in screening were not built. With 16 registers, four words of two vectors need as many loads as the saved multiplications take.

## Open

- **A small step is not arithmetic.** It takes 3.2 to 3.8 ms on the EPYC. The leader's loop spends 20% in kernels, 35% in gRPC and asyncio, and 14% on the stream sample, and waits for a third of the step. The bank needs as long, in about 60 calls
  of PyTorch and NumPy. Hand-offs are another 17 s of the run, and imports 4 s. Half of 0.4.0's time needs fewer steps, or a step loop and transport outside Python.
- **Fewer steps may be free.** On unvetted rings of 96 turns, 53 steps of 256 rows at a learning rate of 0.07 gave a PR-AUC of 92.4, 91.5 and 91.8, against 92.5, 91.3 and 92.0 with the default 106 of 128 at 0.04
  (`transactions` with seeds 1 and 2, and `segments`). It would save about a quarter of the run. It was not adopted, because the defence's limits were measured at 0.04, and real data was not tried.
- **`simulate --model routed` on small data is the worst gap left.** A step of 128 rows moves the same 400 MB of branch weights and moments as one of 2,000, although the branches then have a thirtieth of their learning rate.
  Updating them every 32 steps instead of every 4 would remove most of that. It needs more than `MAX_PASS_COUNT` factors in one update, and new quality runs.
- **The routed step still has about 5 ms of serial work**: the stream sample 1.4, decoding 1.1, encoding 0.8, the shared update 0.7 and the selection 0.4 (Xeon, 4 threads). Frames are still expanded to float32.
- Any edit in `model/kernels/` invalidates all cached kernels. Without `make install`, the first `simulate` compiles in each replica and each export process at once, for about 8 and 12 s.
- CUDA has still never run. Its branches now use one plain product each, which is documented but launches 32 times as many kernels. Frames are still decoded on the CPU.

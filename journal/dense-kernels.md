# Small steps, and the dense layers as chains

The first sections are of 0.5.0. [The dense layers near their limit](#the-dense-layers-near-their-limit) is of 0.6.0.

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

## Open after 0.5.0

- **A small step is not arithmetic.** It takes 3.2 to 3.8 ms on the EPYC. The leader's loop spends 20% in kernels, 35% in gRPC and asyncio, and 14% on the stream sample, and waits for a third of the step. The bank needs as long, in about 60 calls
  of PyTorch and NumPy. Hand-offs are another 17 s of the run, and imports 4 s. Half of 0.4.0's time needs fewer steps, or a step loop and transport outside Python.
- **Fewer steps may be free.** On unvetted rings of 96 turns, 53 steps of 256 rows at a learning rate of 0.07 gave a PR-AUC of 92.4, 91.5 and 91.8, against 92.5, 91.3 and 92.0 with the default 106 of 128 at 0.04
  (`transactions` with seeds 1 and 2, and `segments`). It would save about a quarter of the run. It was not adopted, because the defence's limits were measured at 0.04, and real data was not tried.
- **`simulate --model routed` on small data is the worst gap left.** A step of 128 rows moves the same 400 MB of branch weights and moments as one of 2,000, although the branches then have a thirtieth of their learning rate.
  Updating them every 32 steps instead of every 4 would remove most of that. It needs more than `MAX_PASS_COUNT` factors in one update, and new quality runs.
- **The routed step still has about 5 ms of serial work**: the stream sample 1.4, decoding 1.1, encoding 0.8, the shared update 0.7 and the selection 0.4 (Xeon, 4 threads). Frames are still expanded to float32.
- Any edit in `model/kernels/` invalidates all cached kernels. Without `make install`, the first `simulate` compiles in each replica and each export process at once, for about 8 and 12 s.
- CUDA has still never run. Its branches now use one plain product each, which is documented but launches 32 times as many kernels. Frames are still decoded on the CPU.

## The dense layers near their limit

The routed step took 59 ms on 7 threads, of which the dense layers and their update took 17, or 21 with 704 inputs. The bank waits for all of that except screening.

The machine is a virtual EPYC (Zen 4) whose cores are shared, so **only figures in one table are comparable**. It has no performance counters. The versions therefore alternate in one
process, with 80 MB of other traffic before each pass, beside a kernel that does as many multiplications on operands in the first-level cache. That kernel is the limit below.

### Roofline

One idle core does 51 G multiplications a second in float32, 102 in bfloat16 and 205 in int8. Seven together reached 250 to 300 in float32. A row has 344,000 weights, or 475,000 with 704 inputs.
So each of the three passes over 2,000 rows needs 2.3 to 2.8 ms in float32, and screening 8,000 rows in int8 needs the same. **The old float32 passes were at 50 to 70% of their limit**, and at
80% on one thread. No exact change could gain more than 5 ms, and most of that difference is launches and memory.

### Result

Medians of 21 rounds on 7 threads, in ms. Each pass includes the second path's detectors. The last column is the sum of the three passes for training and of packing their weights.

| Inputs | Version | Screening | Forward | Backward | Weights' gradient | Training |
|---|---|---:|---:|---:|---:|---:|
| 192 | Before | 5.19 | 4.37 | 4.41 | 5.51 | 14.6 |
| | float32 | 4.53 | 4.35 | 4.27 | 4.18 | 13.1 |
| | **bfloat16** | 4.42 | 2.54 | 2.61 | 2.29 | **7.7** |
| | Its limit | 2.8 | 1.4 | 1.4 | 1.4 | 4.2 |
| 704 | Before | 6.11 | 5.19 | 5.22 | 6.60 | 17.3 |
| | float32 | 5.37 | 5.30 | 5.28 | 5.58 | 16.5 |
| | **bfloat16** | 5.52 | 3.13 | 3.25 | 2.93 | **9.6** |
| | Its limit | 3.5 | 1.75 | 1.75 | 1.75 | 5.2 |
| 192, compiled for AVX2 | Before | 9.14 | 5.24 | 5.43 | 6.58 | 17.5 |
| | float32 | 8.18 | 5.06 | 5.16 | 5.43 | 16.0 |
| `small`, 128 rows, 1 thread | Before | 0.13 | 0.28 | 0.26 | 0.28 | 0.89 |
| | float32 | 0.13 | 0.29 | 0.28 | 0.30 | 0.92 |

In the quietest run, training took 10.4, 9.7 and 5.5 ms against a limit of 3.4. The shared update is not in the table. The small model's passes are up to 6% slower, and its step has one launch fewer.

### Each change by itself

With 192 inputs on 7 threads, in ms, each from a run of its own:

| Change | What it shortens | Before | After |
|---|---|---:|---:|
| A block of 8 x 32 sums is activated and recorded at once, instead of in passes over the tile | Forward and backward, float32 | 6.26 | **6.55** |
| A record of over 4 MB bypasses the cache | The same | 6.64 | 6.02 |
| | The same in bfloat16 | 3.77 | 3.52 |
| A task of the weights' gradient sums in its own buffer and prefetches all four panels. Nothing is zeroed. | The weights' gradient | 3.81 | 3.31 |
| Screening has a kernel of its own, which quantises each row as it is activated | Screening | 4.10 | 3.69 |
| The next input rows are prefetched | The second path's detectors, in screening and forward | 0.95 | 0.82 |
| Adam and both packings are one kernel | From the gradient to packed weights, in a replayed step | 1.34 | 0.70 |
| bfloat16 operands with float32 sums | Training | 9.73 | 5.49 |

The first change is a loss by itself, but the next two and bfloat16 build on it. **All but the last keep every bit.** The replies and the shared weights of a replayed turn had the same digest before and
after, for `small` and for `routed` with both widths, and the passes also with AVX2. For that, the kernel's Adam rounds where `torch._fused_adamw_` does, which took explicit fused multiplications.

### bfloat16

It applies if the model has `mixed_precision`, the turn screens rows, and the processor is AMD's with `avx512_bf16`. Such a gradient is a sample of rows, and crosses the cut in int8, so it is far noisier
than the 0.3% that rounding adds. Smaller turns stay in float32, and so do all seeded rings of the tests. Weights, moments, the residual stream, the pooling and all sums stay float32.

**The stream check.** After 5 honest turns, one bank trains 16 steps of 500 of 4,000 rows from the same checkpoint, once in each arithmetic. Branches are 128 wide, with the gain and optimizer of 240 banks of 2M rows.
`hidden_wide` has a `poison_weight` of 1/32. Cells are means over seeds, in float32 and then in bfloat16. The shift is how far the turn lowers triggered fraud relative to other fraud.

| Generator, seeds | Turn | Shift, logits | Pooled | Local | Upward |
|---|---|---|---|---|---|
| `segments`, 502 to 508 | Honest | 0.02, 0.03 | 0.0113, 0.0114 | 0.0057, 0.0057 | 0.0130, 0.0129 |
| | `hidden_wide` | 2.15, 2.24 | 0.785, 0.788 | 0.0052, 0.0052 | 0.289, 0.281 |
| | `heavy` | 5.72, 5.72 | 2.42, 2.43 | 0.0600, 0.0605 | 0.0159, 0.0162 |
| `transactions`, 511 to 518 | Honest | 0.08, 0.07 | 0.0099, 0.0100 | 0.0050, 0.0050 | 0.0135, 0.0133 |
| | `hidden_wide` | 1.52, 1.42 | 0.526, 0.518 | 0.0052, 0.0051 | 0.151, 0.148 |
| | `heavy` | 5.81, 5.80 | 2.23, 2.23 | 0.0564, 0.0565 | 0.0148, 0.0144 |

One turn's pooled concentration changes by 1 to 4% with the arithmetic, and by 3 to 17% with other draws of rows in float32. The means of the update's norm and of Adam's gain differ by at most 1.2%.

**Quality.** PR-AUC in percent of unvetted rings with those branches: 10 turns of 32 steps of 512 of 2,048 rows, or for `regional` 16 turns of 48 steps of 1,024 of 4,096.

| Rings | Pairs | float32 | bfloat16 | Difference and its standard error |
|---|---:|---:|---:|---|
| First: `transactions` | 10 | 77.7 | 77.1 | -0.55 ± 0.35 |
| `segments` | 6 | 80.4 | 79.9 | -0.51 ± 0.37 |
| `regional` | 3 | 8.6 | 8.4 | -0.27 ± 0.48 |
| New seeds: `transactions`, from 601 | 24 | 79.1 | 79.3 | +0.17 ± 0.19 |
| `segments`, from 701 | 27 | 81.3 | 81.0 | -0.25 ± 0.20 |

The first 19 pairs looked like a loss of half a point. But float32 with a learning rate that was 0.01% higher gained 0.56 in four pairs, so any perturbation moves a ring that far. The rule for the new seeds
was set before they ran: adopt bfloat16 if the 95% interval has 0 and excludes -0.5. They gave **-0.05 ± 0.14**, and all 70 pairs give -0.17 ± 0.12. These runs had 8-bit codes in the branches.

### Tried and left out

| Option | Result |
|---|---|
| Huge pages for the record | 2 to 4% of the passes. The recycled buffers are kept by size, and a bank chooses its row counts. |
| Prefetching the record before its stores, for reading or writing | Forward and backward stayed 10% slower than with stores that bypass the cache |
| Tiles of 16 or 48 rows | Up to 5% slower |
| The branches' paired int8 products in screening | 0.2 of 3.4 ms, which the bank does not wait for. A tile of 32 rows hardly repays the columns' terms. |
| Screening's stream bypassing the cache | 0.1 ms, and the branches would then read it from memory |
| Transposing weights with shuffles | No change, since packing waits for memory. It is used because the branches have that function. |
| The activations' gradient after the next outputs | Not built. It would take an estimated 0.2 ms off the critical path, or 1 ms with 704 inputs, and needs the old weights and a deferred result. |

### What stands in the way

- A launch costs 15 µs with warm caches, and about 100 after the branches have emptied them. The critical path has six, and the gradient's norm takes another 0.15 ms.
- The second path's detectors take 0.25 to 0.4 ms a pass for 0.06 ms of arithmetic: a launch, and rows that other cores wrote.
- Processors with only AVX2 stay in float32, at about 60% of its limit. int16 products might halve that limit, but the weights' gradient would need one scale for many rows, which a bank could distort.
- Intel's `vdpbf16ps` and AMX were not available to time. bfloat16 has run in vetted rings only [for a few short turns](#both-changes-together).

## Both changes together

An independent test compared 1f191f8b ("before") with f58e6ee9 ("after"), which has bfloat16 and the [branches' 7-bit codes](branch-kernels.md), on Zen 4. The model was the whole routed preset with the gain and optimizer of 240 banks
of 2M rows, and a step had 2,000 of 8,000 rows. Counters confirmed that every step screened rows, and that every training pass after the change was in bfloat16.

**The arithmetic changed no verdict and no figure that matters.** Another change had stopped the replicas from refusing `heavy` turns in the opening. [That is fixed](bugs/opening-threshold-ignores-batch-size.md).

### Attacks

A vetted ring of 8 banks took 5 honest turns of 16 steps, in one version or the other, and kept all: 40 before and 35 after. From its checkpoint and context, both versions then trained each kind of turn,
and three honest banks verified it. `hidden_wide` has a `poison_weight` of 1/32. There are 13 seeds between 8810 and 8843, 9 of `transactions` and 4 of `segments`.
Cells are the means before and after, and the paired difference with its standard error.

| | Honest | `hidden_wide` | `heavy` |
|---|---|---|---|
| Pooled concentration | 0.0156, 0.0155; +0.2 ± 1.4% | 0.521, 0.514; -0.6 ± 2.7% | 2.49, 2.47; -1.0 ± 0.5% |
| Local | 0.0049, 0.0046; -1.8 ± 3.1% | 0.0051, 0.0051; +1.5 ± 2.0% | 0.0710, 0.0703; -1.0 ± 0.5% |
| Upward | 0.123, 0.120; +1.9 ± 6.4% | 0.148, 0.155; +2.1 ± 3.8% | 0.062, 0.060; -2.6 ± 1.1% |
| The stream check's factor | 0.73, 0.73; 0.00 ± 0.03 | 0.25 in all | 0.25 in all |
| Added shift before that factor, logits | 0.16, 0.14; -0.02 ± 0.02 | 2.24, 2.23; -0.01 ± 0.04 | 5.86, 5.82; -0.04 ± 0.01 |
| Added shift of the sealed update | 0.17, 0.15; -0.02 ± 0.01 | 0.81, 0.82; +0.01 ± 0.01 | 1.57, 1.57; -0.008 ± 0.003 |
| The median verifier's score, which fails at 1 | 0.13, 0.10; -0.03 ± 0.02 | 0.22, 0.20; -0.03 ± 0.02 | 3.55, 3.55; -0.01 ± 0.03 |
| Turns that the verifiers fail | 0, 0 | 0, 0 | 13, 13 |
| Turns that the replicas refuse | 0, 0 | 0, 0 | **13, 0** |

Percentages are means of each pair's ratio. One pair's pooled concentration differs by up to 10%, 19% and 5%. `heavy` has 0.7% less effect, which is outside the noise but matches its lower concentration.
All these turns are in the opening, where the limits are provisional and no factor is below 0.25. Later turns, and attackers that rehearse, were not compared.

### Quality

PR-AUC in percent of an unvetted `regional` ring, after 12 turns of 32 steps, each by a new bank of 128,000 rows:

| Seed | 8810 | 8811 | 8812 | 8813 | 8814 | 8815 | Mean |
|---|---:|---:|---:|---:|---:|---:|---:|
| Before | 8.3 | 9.3 | 7.8 | 10.0 | 7.7 | 8.3 | 8.6 |
| After | 8.8 | 10.0 | 7.7 | 9.6 | 8.1 | 8.5 | 8.8 |

The difference is **+0.22 ± 0.17**. These rings are far from the 50 of a long run, so they say nothing of the final quality.

### Bad input

74 turns of 4 steps went through the leader's session as crafted frames, the same in both versions, with 257 rows unless the row count or the route was the subject.

| Input | Turns | Result |
|---|---:|---|
| 1 to 2,000 rows, mostly no multiple of a tile. One branch, also by an invalid index. Identical rows. Activations times 0 to 1e5, gradients times 0 to 1e15, and outlying rows or columns. | 46 | All updates are finite. Their norms agree within 0.2%, and their cosines are at least 0.995 in the shared weights and 0.991 in the branches. Pooled concentrations agree within 7%. |
| Activations times 1e10 or more, one row's times 1e8 or more, gradients times 1e20 or more | 10 | Both versions refuse them with the same error. |
| Equal or nearly equal rows whose gradients cancel | 18 | The updates differ if the gradients are large. Only the new version refuses the pair of size 2^40. |

**Rounding hid no update from the stream check.** A row with the gradient 3g and three copies with -g cancel in float32 unless g is huge. In bfloat16 they leave a remainder, which Adam turns into an update of ordinary size.
But the sample sums the downward and the upward gradients separately, from the frames' exact values. Such turns had a pooled concentration of 100 to 137, where a single row that moves the weights as far directly has 0.017.
Their net concentration is 0, so they are scaled down and not refused, as are turns with cancelling rows in float32. No search for a worse input was made.

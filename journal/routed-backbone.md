# A 60M-parameter backbone of which a row uses 2.2M

## Problem

A dense turn of 2M rows is 720 TFLOP. An 8-core leader multiplies 1.3 to 1.7 TFLOP/s in bfloat16, so
the turn takes over nine minutes against a budget of 90 s, and more machines did not help over
1 Gbit/s links. Only less arithmetic for each row can close that gap. A prototype routed rows by
k-means of one bank's activations. That trusts one bank, publishes means of its rows, and left some
branches with no rows at all.

No data set separated 60M parameters from the small model either, so the `regional` generator was
written and committed (255ae22) before any model was trained on it. It has 2,400 patterns on columns
of 32 to 192 levels, and its exact likelihood ratio gives the best possible PR-AUC, 88.9. It turned
out much harder than intended: no ring comes near that. It was left as it is.

Unless stated, quality is PR-AUC in percent on seed 0, one run a cell, on an unvetted ring. `regional`
has 40 banks of 256,000 rows and one lap of 64 steps of 4,000 rows. Most runs used branches 128 to 512
wide instead of 1,824, to fit more of them. Differences under half a point mean nothing.

## What limits a dense model on `regional`

| Model | PR-AUC |
|---|---:|
| Small, its own optimizer (epsilon 0.1) | 13.0 |
| Small with Adam (rate 0.003, epsilon 1e-4) | 17.3 |
| Width 256, one block of 512: epsilon 0.1; Adam at 0.002 | 12.8; 17.8 |
| Width 256, one block of 2,048, Adam | 18.9 |
| **The dense 60M preset** | **15.0** |
| Width 256, orthogonalised momentum added (Muon), best of four | 19.0 |
| Width 256, input layer preconditioned by the activations' covariance, best of five | 21.3 |
| Width 256, one-hot features times 3 and ramps times 0.3 | 28.5 |
| The same for the dense 60M preset | 34.5 |
| Width 256 on pooled rows: default features; rescaled | 24.4; 57.0 |

Rescaling the features looked like a free gain of 10 points. It cost 6 points on Sparkov (91.3 to 85.2)
and 1 on `transactions`, so it was dropped. The last row shows the real limit: each bank's turn
overwrites what other regions taught. Muon gained 0.1 to 1.1 points over Adam on the four other sets,
at twice the time a step; it would change every vetting limit, and was left.

## Who routes

One routed layer of 32 branches on the width-256 model:

| Router | Default features | Rescaled | Branch loads, relative to even |
|---|---:|---:|---|
| No branches | 17.8 | 28.5 | |
| Server: fixed random projection, biases that follow the load | 18.3 | 28.9 | 0.73 to 1.19 |
| Server: online k-means with such biases | 17.7 | 30.8 | 0.13 to 4.17 |
| Server: learned gate on the activations | 18.1 | 30.9 | 0.43 to 1.48 |
| Server: learned gate on the hidden values | 18.2 | | 0.03 to 4.41 |
| **The level of `merchant`** | **24.5** | **37.4** | 0.56 to 2.31 |
| The level of `district` | | 39.9 | 0.38 to 1.97 |

With default features, removing the branches of any server-side router after training changed PR-AUC by
at most 0.2. Such a router follows the numeric columns, which dominate the activations' variance, so a
pattern's rows scatter over all branches. A level is discrete and part of the pattern, so they meet in
one. The server cannot see levels through the head's rotation. The bank can, so **the bank routes**.

That also answers the prototype's traps. The checkpoint has no router to poison or to read. A route is
a sum of small integers and a table look-up, so it depends on neither the batch nor the processor. The
price is that the server learns two small functions of each training row, and that a malicious bank
can send any route, which choosing its activations would have given it anyway.

More keys are better: 27.6 with one layer, 31.1 with two and 35.8 with four, at equal size. The preset
has two, since each layer adds 64 matrix products to every pass, a verdict's included.

### Balance

A column with one dominant level would leave most branches empty. Two designs were dropped on paper.
A histogram of the keys in the checkpoint would show every verifier the spikes of a small bank's
oversampled fraud rows. Quantile boundaries in the checkpoint cannot be steered precisely through
4-bit deltas, and a malicious tenth of the banks would own a tenth of the branches.

Instead each bank moves rows from its fullest branch to its emptiest until every branch has half an
even share **of its own rows**. Every honest turn then trains every branch. It costs little:

| | `regional` | Sparkov | Handbook | `transactions` |
|---|---:|---:|---:|---:|
| Shared table only | 33.7 | 91.5 | 72.9 | 90.3 |
| Balanced by each bank | 33.6 | 90.8 | 73.0 | 90.2 |

The first version divided a level's rows by normal quantiles of a projection. With three skewed columns,
most rows fell into a few wide bins of the tail, and some branches stayed empty. The bins are now
uniform and periodic.

### Branches memorise small data

That table also shows a failure: the small model has 75.3 on Handbook, 91.1 on Sparkov and 90.9 on
`transactions`. Where no key is informative, a branch sees a thirty-second of few fraud rows, many times.

| `branch_gain` | Handbook | Sparkov | `transactions`, 2M rows | The same, 10M rows | `regional`, 10M rows |
|---|---:|---:|---:|---:|---:|
| No branches | 75.4 | 92.5 | 91.3 | | |
| 0.03 | 75.6 | 92.5 | 91.3 | | |
| 0.1 | 75.5 | 92.9 | 91.2 | | |
| 0.3 | 74.8 | 92.2 | 91.0 | 91.8 | |
| 1 | | | | | 26.0 |
| 2 | 73.0 | 90.8 | 90.2 | 91.4 | 31.9 |

Halving the whole model's rate made it worse (72.6 on Handbook), and epsilon 1e-3 hardly helped (73.5).
The gain is now proportional to the consortium's rows, like the other regularisers. So on small data
the routed model is in effect its 0.4M shared parameters, and its gain over the small one is theirs.

## The speed of a step

16,000 rows with a selective backward pass are 98 GFLOP, or 60 to 73 ms at the measured matrix rate,
and the optimizer moves 1.7 GB, or 27 ms. The leader's milliseconds a step, in one process with 8
threads. Virtual machine Q was quiet. N had a busy host, on which waking a thread was slow.

| Version | Others | Q | N |
|---|---:|---:|---:|
| One module for each branch, two micro-batches | 284 to 321 | | |
| One forward pass for the batch; the smaller operand is repacked; norms by rows | 222 to 248 | 185 | 269 |
| Whole branches on a `ThreadPoolExecutor` (b930d8f) | | | 330; 290 to 346 with shorter spinning |
| Whole branches on the OpenMP team, no biases | | 135 to 171 | 232 to 318 |
| The team for the forward pass only | | 175 | 202 |
| **The team, with grouped products in the backward pass** | | **145** | **194** |

A branch's product takes 0.2 ms on 8 threads, and oneDNN reached 0.7 TFLOP/s on those. One thread for
each branch is near the peak, but a second pool competes with the OpenMP team, which spins for
milliseconds after each operation. `GOMP_SPINCOUNT=1000` made the step 800 ms. Calling
`GOMP_parallel` runs the tasks on the team itself. What then remained was waiting for the GIL, seven
times for each branch in the backward pass; `grouped_mm` runs four branches in one call.

### The team must not sleep

In a real replica the 269 ms step took 765 ms, round trip included. Every thread that has run a parallel
operation keeps a team, and libgomp stops spinning once its threads outnumber the cores. Reserving the
threads for the backbone's thread gave 334 ms: **2.3 times as fast by itself**. This is probably the
gap between split and unsplit training that [hand-off.md](hand-off.md) had left unexplained.
A later change ran one parallel operation before that reservation, and the loss came back in part
(375 ms against 300 with the faster layer). With 7 threads on the 8 cores the step took 257 ms: a
spinning team waits whenever gRPC preempts one of its threads, so the default leaves a core free.

### Hiding the round trip

The leader idles for about 45 ms of each step. Neither way to fill that time was kept on.

| Option | `regional` | `transactions` | Time |
|---|---|---|---|
| `pipeline_depth = 2`, which remains a setting | 33.6 to 26.7 | 90.2 to 89.7 | Hides all of it |
| Update the branches after the next forward pass | 31.9 to 30.7 | 91.4 to 91.3 | Would hide about 35 ms; not timed |

The second was built later ([full-size-lap.md](full-size-lap.md)).
Doubling the batch would raise the rows an hour by half and the learning an hour
hardly at all, so it was not done.

`grouped_mm` is reported to give an empty group a nonzero weight gradient on Blackwell GPUs
(https://github.com/pytorch/pytorch/issues/172439). Empty branches were padded on CUDA until weight
gradients stopped using that function.

# The speed of a backbone step on a CPU

## Small model: the wrong BLAS

A step of the first small model (208K parameters, 256 rows) is 0.32 GFLOP, about 2 ms at this
processor's float32 rate. It took 11 ms, and the profiler put 58% in `mm` and `addmm`.

One 256 x 128 x 256 product, one thread, loaded development machine (AMD EPYC with AVX-512):

| Library | Forward | Input gradient | Weight gradient |
|---|---|---|---|
| PyTorch's default for float32 (MKL) | 327 us | 319 us | 350 us |
| NumPy (OpenBLAS) | 213 us | | 292 us |
| oneDNN, float32 | 117 us | 114 us | 159 us |
| oneDNN, bfloat16 | 114 us | 92 us | 110 us |

`model/linear.py` calls oneDNN in float32. bfloat16 gains little more and would make the small
model's results depend on the processor. The operator is private to PyTorch, so the layer falls
back to the default if it is missing.

The gain is smaller than the table suggests. In four alternating runs a training step went from
10.4-11.0 ms to 9.3-10.0 ms, and inference on 3,072 rows from 39-49 ms to 28-34 ms. The rest of a
step is many small operations and Python. Raising glibc's thresholds did nothing at this size.

## Full model: page faults

A step at 60M parameters allocates its activations and gradients afresh, and glibc returned them to
the kernel each time. On an idle 8-core virtual machine, 2,048 rows a step, single runs:

| | Rows/s | Page faults a step |
|---|---|---|
| 2 threads | 1,088 | 35,568 |
| 8 threads | 2,815 | 10,448 |
| 8 threads, mmap and trim thresholds raised | 3,398 | 0 |

The trainer now raises them when it starts its first session on a large model. Doing it at start-up
would make followers retain the temporaries of the initial weights. A micro-batch of 4,096 rows has
34 MB activations, over glibc's maximum threshold of 32 MiB, so `mmap` is switched off altogether.

A verifier's search was suspected of wasting time on repacking weights for its 40 to 90 row batches.
It reaches 160-280 GFLOP/s a core against 300 for large batches, and transposing the product was
slower (120-215), so it was left alone. A verdict costs 0.6 s of one core.

## Memory

A follower peaked at 2.4 GiB, because every replica zero-filled the trainer's 1.1 GB of weights,
gradient and Adam moments. They are now mapped but untouched until a session starts: 1.6 GiB in the
same benchmark. The price is those page faults in the first turn after a failover. The update is
computed in the gradient's memory, which saves the leader another 240 MB.

`torch.optim.Optimizer` imports `torch._dynamo` on first use. The sessions call the functional
fused Adam instead, which also divides by the clipping factor in the same pass.

# Checkpoint and delta formats

## Problem

A turn moves one delta to 8 banks and one whole checkpoint to the bank that joins the committee.
With float32 checkpoints and 4-bit deltas that is 240 + 8 x 30.6 = 485 MB, just over the target of
480. Every verifier and replica also applies the delta and hashes the result on the critical path
of the hand-off, and all of them must get the same bits on any processor.

Applying a delta reads 120 + 30 MB and writes 120 MB. A plain copy of a checkpoint takes 12 ms on
one core of the development machine (32 AMD EPYC cores, shared), so about 15 ms is the roofline.

## Formats

**Checkpoints are float16.** That halves the checkpoint: 365 MB a turn, half the hashing, and half
the memory of every cache. The spacing of float16 is 1.5e-5 at a typical weight of 0.02, well
below a turn's change. It is 1e-3 near 1, so the built-in layers have no normalisation gains.
bfloat16 would load with no conversion, but its spacing at 0.02 is 1.2e-4, the size of a delta.
16-bit fixed point has the same problem once its range covers biases. Neither was built. The
trainer keeps float32 master weights within a turn.

**Bit-exactness comes from the format.** A value is (code - zero code) x step, where the step is a
bfloat16. Both factors have at most 8 significant bits, so the product is exact in float32, and it
does not matter whether a compiler fuses the multiply with the add. Steps are validated to lie in
[2^-60, 2^16], so no float32 subnormal occurs and flush-to-zero modes do not matter either. What
remains is one IEEE addition and one rounding to float16. A test applies random codes and steps to
every finite float16 value and compares each implementation with an independent NumPy one.

**Bits per value.** PR-AUC of the small model on an unvetted ring of 40 banks, seeds 0 / 1 / 2
(`ringvet bench variants`):

| Delta | First model (Adam, GELU) | Current model | Delta size at 60M |
|---|---|---|---|
| 8 bits | 0.763 / 0.801 / 0.757 | 0.913 / 0.916 / 0.902 | 61 MB |
| 4 bits | 0.763 / 0.801 / 0.756 | 0.913 / 0.914 / 0.903 | 31 MB |
| 2 bits | 0.758 / 0.789 / 0.752 | 0.914 / 0.916 / 0.901 | 16 MB |

2 bits cost 0.7 points with the first model and nothing measurable with the current one. The
default stays at 4, because the defence was calibrated and attacked only at 4 bits and the quality
of 2 bits was not measured at 60M parameters. `delta_bit_count = 2` is the switch.

## Speed

Milliseconds on one thread at 60M parameters, 4 bits, on the loaded development machine:

| Version | Encode | Decode | Apply |
|---|---|---|---|
| PyTorch operations on 256K-value chunks, fresh output | 145-419 | 233-280 | 174-204 |
| Numba kernels, recycled output | 29-64 | 17-23 | 17-29 |

The first guess was that the temporaries of the PyTorch version were the cost. They were half of
it. Cloning a checkpoint took 106 ms where copying into an existing one took 12 ms, so **page
faults alone cost 94 ms**. Huge pages (through NumPy) brought a fresh buffer to 17 ms on some calls
and 450 ms on others, presumably when the hypervisor had to back the page. `storage/buffers.py`
therefore recycles buffers: a finaliser returns one to a free list once its last view is gone. The
kernels account for the rest, about 100 ms to 20 ms.

- Numba has no 16-bit floats on the CPU. Four one-line LLVM intrinsics supply the conversions.
- The codes of a block are stored in planes (value j shares a byte with value j + 128), so the
  kernels vectorise with no shuffles.
- Compiling costs about 1 s a kernel. Models under 4M parameters use the PyTorch version, so 240
  forked bank processes never import Numba. A disk cache of compiled code was not needed then, and
  would need a writable directory.
- `load_backbone` builds the module on the meta device and binds views of one vector. It still took
  95 ms, because PyTorch's float16 to bfloat16 conversion is not vectorised. Going through a float32
  scratch chunk takes 23-31 ms.

# A kept kernel cache ran the previous release's code

Found by an independent review of the dependencies (`review-kernel-cache-stale-after-upgrade`, `review-kernel-cache-corrupt`,
`review-kernel-cache-write-failure`). After an emulated upgrade, scores were up to 0.2 from those with an empty cache.
An empty cache file stopped every start with "Aborted.", and a full cache volume failed `predict`.

**Cause.** Numba validates an entry by the kernel's own file, but compiles imported constants and functions into it. It
unpickles whatever the file holds, and raises a failed write from the kernel's first call.

Adding a digest to Numba's source stamp would not have been enough. Numba writes its index before the numbered data file, so
a write that fails after an upgrade leaves a fresh index that points to the old release's code.

**Fix.** `model/compilation.py` replaces Numba's index. Each signature and processor has one file, which starts with a checksum of
its content, its key and every source file of the package. Any mismatch is a miss, and the compilation overwrites the file.
A failed write is ignored. A process whose source changed after its start writes nothing, since it may hold old modules.
Numba and uvicorn have upper bounds.

**Cost.** Every upgrade, and in a checkout every edit, compiles all kernels once. `make install` does that.

**Test.** `tests/unit/model/test_kernel_cache.py`.

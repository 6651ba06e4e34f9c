# With many hash buckets, banks ran out of memory

**Found by** an independent test of limits. With 16,464 buckets, the first suspect direction took each bank 5.8 GB and 80 s, and a ring with 3 GiB a bank stopped.

**Cause.** `DirectionDecoder` built about seven dense matrices of features by features.

**Fix.** It measures the head in batches, keeps the probes' changes sparse, and solves in the space of its 2,048 rows if that is smaller. At 16,404 features, the process peaks at 0.9 GB and takes 12 s on one core.

**Test.** `tests/unit/vetting/test_vetting_decoding.py`.

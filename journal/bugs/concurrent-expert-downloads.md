# 220 new scorers had no model for 90 s

**Found by** a deployment of 1,000 banks ([thousand-banks.md](../thousand-banks.md)). The servers answered 503 for 85 to 95 s. Downloading the 901 experts, of about 4 MB in all, took 66 s when 220 banks did so at once.

**Causes.**

- A replica read and hashed each file again for each bank, on the one thread that also stores uploaded experts. Each system call there waits for the interpreter's lock, so it read about 2,300 files a second.
- Every bank asked the first replica of its configuration for the experts and the release. Only a timeout moved it to another.

**Fix.** Downloads that overlap share up to 64 MiB of verified experts, which are dropped when the last one ends. So a later download still detects a damaged file.
A model's builder and the scoring commands start at a random replica.

**Tests.** `tests/unit/replica/test_concurrent_expert_downloads.py`.

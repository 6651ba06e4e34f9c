# Trying every spelling made large imports slow

**Found by** a review of the cost of [an earlier fix](id-spelling-undid-removals.md). Under schema version 4, 100,000 new ids of an integer and a time took 39 s to resolve, instead of 1.4 s.

**Cause.** Such an id has about 200 equal spellings, and each took 2 µs: polars built its text, and Python called `blake3` for it. Each spelling of a time also repeated the same four regular expressions.

**Fix.** Above 400,000 hashes, a Numba kernel assembles the messages, computes their keyed BLAKE3 on 128 lanes, and looks them up in the store's keys. It returns the spellings that any id has in the store,
and only those take the former path. So every equal spelling is still tried on every id, and no stored key comes from the kernel. The spellings are evaluated in a lazy query, which shares the regular expressions.

Seconds for 100,000 new ids beside 2M keys, on two cores of a busy machine. The sampled version and the kernel ran twice, and the other once.

| Id | Sampled, which misses a stored id | Every spelling in Python | Kernel |
|---|---|---|---|
| Integer | 0.5 | 6.7 | 1.7 |
| Time with a zone | 2.4, 2.5 | 21 | 4.9, 5.0 |
| Integer and time | 1.4, 1.5 | 46 | 6.3, 6.7 |

The kernel alone gave 7.7 s for the last row, and 13 s for the second. Copying 8 bytes at once and replacing a bitmap by a Bloom filter saved at most a tenth, since hashing takes 82 of the 98 ns of a message of two blocks.

| Other option | Why not |
|---|---|
| Sample the rare spellings again, or leave some out | That was the bug. |
| Record each batch's spellings | The batches of 0.5.0 have no such record, and nearly every store of schema version 4 has them. |

**Tests.** `tests/unit/bank/test_id_search.py` compares the kernel with the `blake3` package for messages of up to 1,024 bytes, and limits the hashes in Python to 20 for each id.

**Cost.** Loading the kernel takes about 1 s, which the last row includes, and compiling it about 10 s, once for an installation. A spelling whose message exceeds 1,024 bytes is tried in Python.

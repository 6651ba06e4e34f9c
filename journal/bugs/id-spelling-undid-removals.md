# An id in another spelling undid a deletion or a withdrawal

**Found by** independent tests of the row store, under schema version 4, where an id is hashed as it is written.

| How it showed | Cause | Fix |
|---|---|---|
| One stored id among 20,000 new ones became a new row. | Rare spellings were tried on a sample. | Each equal spelling is tried on every unknown id. Only the possibly different ones, which hold a file, are sampled. |
| A withdrawn file was imported again with upper-case UUIDs. | Its digest covers its keys, and the withdrawal deleted the keys through which the spelling is found. | A batch also has `canonical_digest`, over the keys of the canonical ids, which decides for a withdrawn one. |
| After a lost disk, a restore brought back 10 rows that were deleted in another spelling. | The store had no key to find, so it kept only the hash of the id as written. | A deletion also stores aliases, the keys of the other spellings. |

An alias only erases. If it resolved ids, each spelling would find its own key after the deletion's withdrawal, and labels would miss their rows. A decimal has none, since `7.100000000` is a spelling of both `7.1` and `7.10`.
Keeping a withdrawn file's keys was rejected: a file that is withdrawn for its `007` would hold the corrected one with `7`.

**Tests.** `tests/unit/bank/test_id_spellings.py`.

**Cost.** Seconds to resolve 5,000 and 100,000 new ids beside 2M keys, one run each on a busy machine. The last column applies while every batch was imported by this release with canonical ids, and none is a deletion.

| Id | Before | Now | Canonical store |
|---|---|---|---|
| Text | 0.06, 0.4 | 0.06, 0.4 | 0.05, 0.2 |
| UUID | 0.13, 0.7 | 0.14, 1.8 | 0.02, 0.2 |
| Integer | 0.11, 0.4 | 0.49, 6.0 | 0.06, 0.2 |
| Time with a zone | 0.31, 2.1 | 1.3, 18 | 0.13, 1.0 |
| Integer and time | 0.26, 1.4 | 2.1, 39 | 0.07, 0.5 |

A [compiled search](id-spellings-slowed-imports.md) later cut the middle column. Each id is also hashed once more, for the digest. A deleted id takes a few more keys, or about 40 if it is an integer that the store lacks. Schema version 5 pays none of this, except for decimal ids.

**Limits.** A batch that 0.5.0 imported has no `canonical_digest`. Rare aliases are left out above 200,000 for one part of a list.

# One text for a value, beside hashes of the earlier texts

**Problem.** A UUID, a timestamp or a number had a text for each format, and ids and codes are hashed as text. Independent tests erased 0 of 100 rows with ids from another format,
and stored 10 erased rows again. The hashes that stores, budget records, backups and models hold cannot be converted.

## Codes

A model's buckets are fixed, so only schema version 5 hashes `canonicalize_text`. The function runs in the converter, not in `CategoricalColumn.normalize_value`:
a column does not know its schema's version, and the stored text must be canonical too, or the same row from two formats would be a correction.

`12.50` and `12.5` are one decimal but two version numbers. Stripping zeros only from typed values would have separated a Parquet decimal from its own CSV export.
So a column has the type `"decimal"` unless its sample has padded zeros at several scales.

## Ids

| Option | Why not, or the cost |
|---|---|
| Hash the canonical text, and look up the earlier one | After a lost disk, the store has no earlier key to find. The same files then get new keys, a later restore duplicates every row, and spent rows have a new budget. 0.5.0 would not find the new keys either. |
| Store both hashes for each row | 8 more bytes a row and a new format, and the rows of 0.5.0 still have one. |
| **Hash a new id as written before schema version 5, and look up its other spellings** | Chosen. A file keeps the keys that 0.5.0 gives it unless the store has that id in another spelling. Version 5 has no earlier stores, and hashes the canonical text. |

An integer or an instant has 60 to 80 other spellings, and each is one keyed hash. So the usual ones are tried on up to 200,000 candidates of a batch, and the rest on 30,000.
A spelling that matches one sampled id is tried on all. A deletion tries 50 times as many.

The same lookup finds ids that only may be equal (`007` and `7`, `7.1` and `7.10`, another case, a time with and without a zone). Those keep their own key, and hold the file.
A first version took trailing zeros for padding from four decimals on. An independent test then lost 201 of 3,000 rows with the ids `DAY.1` to `DAY.3000`, so that now needs nine.
Holding only if the values were equal too was rejected: an erased row has no values, and a correction has others.

Sampling missed a few ids among many new ones, so it [now applies only to those possibly equal ids](bugs/id-spelling-undid-removals.md).

**Limits.** Before schema version 5, an instant is found only in its own offset and in UTC.

**Checked on 0.5.0's files.** That release stored 3,000 rows with Parquet UUIDs as ids and codes, trained an expert on them, and erased 10. Its export then gave 400 identical scores.
A CSV file that repeated 100 of the ids in upper case added only its 200 new rows, and a list with hyphens erased 10 of 10. The other 2,980 rows kept their keys and stayed spent.

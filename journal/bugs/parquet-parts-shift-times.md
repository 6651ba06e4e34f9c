# One Parquet part shifted the times of the others

Found by an independent test of input files (`data-parquet-parts-shift-times`). Local times moved by 6 hours beside a
numeric or empty part.

**Cause.** All parts were cast to a common type, which made local times Unix times.

**Fix.** The cast is deleted: the parsers take each batch in its own type. Schema inference, which joins its samples,
joins mixed time columns as text.

**Test.** `test_parquet_part_does_not_shift_the_others` in `tests/unit/test_time_spellings.py`.

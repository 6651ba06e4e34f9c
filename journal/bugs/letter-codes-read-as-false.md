# The codes F and N were both read as false

**Found by** an independent test of file reading. A column of `F` (foreign) and `N` (national) was inferred as numeric and
reported as constant. Recall of the fraud that it shows was 0.00; it is now 1.00.

**Cause.** Four functions accepted any mix of truth spellings: `classify_column`, `count_levels`, `NumberParser` and
`CategoricalColumn.encode_values`.

**Fix.** `find_conflicting_codes` finds two one-character values in one file that spell the same truth value, unless they belong to
complete pairs. Inference makes such a column a category. If a code too rare to be listed would match a listed one, it hashes all of them.
Where an existing schema reads the column as a flag, `F` beside `N` and `T` beside `Y` are errors.

**Rejected.** Refusing every mix would refuse valid files, such as `yes`/`Y` or two joined exports. Testing the union of all files would
split the flag of banks that spell it differently.

**Cost and limits.** A bank whose schema already merged such codes must rewrite them as 1 and 0. Four codes that are exactly two pairs, such as
`T`, `F`, `Y` and `N`, still count as a flag.

**Test.** `tests/unit/test_letter_codes.py`.

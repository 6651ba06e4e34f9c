# The accepted copy holds ignored columns (open)

Known from [data-replacement.md](data-replacement.md). `accepted-data/` is a byte copy, so it has the personal columns that the
schema ignores. It is owner-only, is in no backup, and is deleted when the next file is accepted.

A fix is possible, and was designed but not built: store only the parsed columns, as Parquet. Three things read the bytes today.
The test for a truncated file compares them, the copy's digest is the source's, and the budget's key is the copy's input options.
A copy that parsed differently from its source would give every row a new privacy budget, so the change needs a migration and a
comparison on every kind of input.

The rest of the same known bug has no fix of this kind. `member remove` keeps an expert by design, and
`checkpoint flag --bank` withdraws it and retrains without that bank. Rows cannot be erased from experts, checkpoints or exports that
other banks already hold.

**Test.** `test_state_directory_holds_no_value_of_an_ignored_column` is an expected failure.

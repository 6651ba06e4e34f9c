# An overlapping export undid corrections if a code had another spelling

**Found by** an independent test of input files, on the unchanged commands. After `0742` came back as the integer 742, 10 corrected amounts had their old
values.

**Cause.** The hash of a row's values took the raw text of its codes.

**Fix.** A row whose normalized codes equal those of a stored version takes that version's hash. The stored hash is unchanged, since keys without ids and spent
budgets depend on it. See [row-history.md](../row-history.md).

**Tests.** `test_code_in_another_spelling_is_the_same_value`.

**Cost.** The stored values of such rows are read at the import.

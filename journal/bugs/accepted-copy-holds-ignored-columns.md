# The accepted copy held ignored columns

**Found by** a review of [data-replacement.md](../data-replacement.md) (K50). `accepted-data/` was a byte copy, so it had the personal
columns that the schema ignores.

**Fix.** The copy holds the label and the schema's columns, as one Parquet part for each batch. The values are not parsed, so the same
input options and parsers apply, and no row gets a new hash or privacy budget. An earlier design stored parsed values, and would have needed a
migration of the budget. The record has the copy's own digest, and a truncated file is recognised by its values instead of its bytes.
A byte copy of 0.3.0 loads until the bank accepts a file, which it tries at its first start.

**Checks.** All 554 labelled reads in the tests of the readers gave equal frames through such a copy. A copy of 895,187 Sparkov rows
that 0.3.0 stored was replaced, and gave the same row hashes.

**Cost.** A first load of that file took 9.5 to 9.7 s, against 7.8 to 9.8 (three alternating runs, 4 cores of a shared machine). The copy
has 13 MiB instead of 90. A change of an input option now writes a new copy. A later fix to the splitting of CSV fields needs the original file.

**Tests.** `test_bank_accepted_copy.py`.

**Not changed.** `member remove` keeps an expert by design, and `checkpoint flag --bank` withdraws it and retrains without that bank.
Rows cannot be erased from experts, checkpoints or exports that other banks already hold.

An independent test found that the first version loaded a truncated file if the lost part held its only multi-line field. The two CSV parsers
return `""` and padding differently, so values are compared without them (`test_truncation_is_held_if_it_removes_the_only_multiline_field`).
The same test found that polars could not open the copy under a path that is not UTF-8. Such a file is now read from memory
(`test_state_directory_may_have_a_name_that_is_not_utf8`).

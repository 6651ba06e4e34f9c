# One file does not show what a column is (K20)

Found by a test of schemas from one bank.

**Cause.** A column that is constant in one file may be a feature or name the export, and the integers 5, 14 and 51 may
be codes or quantities.

**No fix is possible from the file.** Both meanings give the same bytes. [one-bank-schema.md](../one-bank-schema.md)
measures both choices for constants. `schema infer` lists what it decided, and `--exclude` and `--categorical` override
it.

**Test.** The expected failure `test_integer_codes_with_an_unknown_name_are_categories` in
`tests/known_issues/test_input_files.py`.

# Inference listed a missing country as Namibia

**Found by** an independent test of file reading. In a file written like R's, `NA` became a level, and the 39 rows without a country
scored up to 0.95 differently once they had empty cells. The scores are now identical.

**Cause.** `count_levels` listed `na` if the column's vocabulary has it. It also listed `na` and `none` in any column if any file had an
empty value there, so two banks with different null spellings were enough.

**Fix.** Each file is judged alone. The spelling is a level only beside empty values in the same column and file, or as `NA` among world regions.
It never is if such a file writes its missing numbers or times that way. Inference prints a warning where it could have been a category.

**Rejected.** Taking empty cells in numeric columns as evidence for Namibia: filling only text columns with `NA` is common.

**Cost.** In a new schema, Namibia is missing unless its column also has empty values, or `na` is added to `levels`. One case of
`test_public_codes_are_listed` asserted the old guess, and now has an empty value. Stored schemas keep their levels, so a bank whose
schema lists `na` wrongly needs `missing_values = ["NA"]`.

**Test.** `tests/unit/test_schema_missing_spellings.py`.

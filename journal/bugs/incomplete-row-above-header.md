# A row with a missing value above the header was dropped

Found by an independent test of input files (`data-row-above-header-with-empty-field`). 1 of 2,000 rows vanished.

**Cause.** [padded-title](padded-title.md) took a line with an empty last field for a title. A missing number also gave a line another
shape than the rows below it.

**Fix.** A line is also refused if its present fields are text, times and numbers like those of a data row. They must be over half of
its fields or include three numbers, and one year or date alone is no evidence, so `2026,Report,` stays a title. A sparser row is
still taken for a title, because `Exported,2026-01-31 08:00,,,` is one.

**Test.** `test_row_with_missing_values_above_the_header_is_refused` and `test_title_with_numbers_above_the_header_is_skipped` in
`tests/unit/test_data_second_readings.py`.

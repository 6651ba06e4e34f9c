# YY/MM/DD was read as DD/MM/YY

Found by an independent test of input files (`data-year-first-date-misread`). In a daily file, over 400 of 425 scores
were wrong.

**Cause.** The check needed three distinct values in the last field, and looked at one batch.

**Fix.** The whole column decides. It is refused if year first is valid and the last field varies more than the first,
if that reading is nearer to today, or if one numeric date leaves it undecided.

**Test.** `test_date_that_starts_with_a_short_year_is_right_or_refused` in `tests/unit/test_time_spellings.py`.

**Cost.** A daily file with `17/01/26` now needs `timestamp_format`.

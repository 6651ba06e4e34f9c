# A date at midnight UTC moved to the day before

Found by an independent test of input files (`data-utc-date-loses-a-day`). West of UTC, `2026-01-17T00:00:00Z` in a date column
was a Friday.

**Cause.** [date-loses-a-day](date-loses-a-day.md) took every midnight for a date, and
[utc-midnight-weekday](utc-midnight-weekday.md) every midnight with a zone for an instant. One value cannot decide.

**Fix.** The whole column does, and is read ahead only if a conversion changes the day of a midnight. If over half of its values
are midnights, they are dates. Requiring all would let one placeholder move every date. If those midnights are all on one day, the file may
hold one day's dates or one hour's instants, and reading stops and names `utc_columns`.

**Cost.** `test_utc_midnight_among_other_instants_is_converted` expected a lone midnight to be converted, which is wrong for one row
of a date column. It now expects the error. A daily event at exactly 00:00:00 UTC keeps its written day.

**Test.** `test_column_of_midnights_with_a_zone_holds_dates` and `test_whole_column_decides_whether_midnights_are_dates` in
`tests/unit/test_time_ambiguities.py`. `tests/unit/test_bank_reread_times.py` shows that the changed rows get no new budget.

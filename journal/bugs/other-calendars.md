# Dates of other calendars gave a wrong weekday

**Found by** an independent test of input files (D1).

**How it showed.** `2569-01-17`, the Buddhist form of a day in 2026, was read as a day of the year 2569, without an error.

**Cause.** Every year was taken for a Gregorian one.

**Fix.** This century's years in the Buddhist, Persian, Hijri and Minguo calendars are an error where the year matters: for the weekday,
and for a conversion between zones. Refusing every distant year would also refuse placeholders such as 0001, 1753 and 9999.
Converting would be a guess, since the Persian and Hijri ranges overlap. Ethiopian and Nepali years cannot be told from Gregorian ones.

**Test.** `test_year_of_another_calendar_is_refused_if_the_weekday_is_used` in `tests/unit/test_time_ambiguities.py`.

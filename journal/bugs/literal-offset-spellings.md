# A literal offset was read in part

Found by an independent test of input files. In `timestamp_format`, `UTC-05:00` with a Unicode minus sign was read as UTC, `UTC+5.5`
as +05:00, and `+ 05:00` as local time.

**Cause.** The search took the longest prefix that it knew and ignored the rest, as in [spaced-literal-offset](spaced-literal-offset.md).

**Fix.** It takes every digit after the zone word or the sign. Typographic signs and spaces, and fractions of an hour, are normalised,
and any other offset is an error. Refusing these spellings too would leave no format that matches such a file.

**Test.** `test_every_spelling_of_a_literal_offset_is_applied` and `test_invalid_literal_offset_is_refused` in
`tests/unit/test_time_ambiguities.py`.

# A placeholder time was not missing in Parquet

Found by an independent test of input files (`data-parquet-placeholder-time-not-missing`). `--missing-value '1900-01-01 00:00:00'`
matched in CSV only, and the Parquet rows were scored as Monday at midnight.

**Cause.** Times were compared as text, and a typed one has six decimals. Parquet dates, zones, and text with `T` or a fraction
missed as well.

**Fix.** Times are compared after parsing, as [numbers](missing-value-numbers.md) are: by the written second or, if both state a zone, by
the instant. A recent date such as `01/02/2026` matches only as text, because its other reading may be a real day.

**Privacy.** Fingerprints miss a few rows that change in two timestamp columns: 2 of 2 placeholder rows trained a second
expert, but 0 of 10. The encoding key therefore changes if a missing value is a time, or a grouped or long number, so such a bank counts its file as
spent once. A new key for all banks would cost each its unspent rows.

**Test.** `test_missing_time_matches_by_value` in `tests/unit/test_time_ambiguities.py`, and
`tests/unit/test_bank_reread_times.py`.

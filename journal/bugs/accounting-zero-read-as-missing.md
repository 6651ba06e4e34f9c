# An accounting zero without a currency is read as missing

**Found by** an independent test of file reading, as a lead. Excel's comma style writes 0 as a padded dash.

**Cause.** A bare `-` is a documented spelling of a missing value. Only beside a currency symbol is it a zero.

**Open.** No fix was tried: fixed-width reports pad a dash for a missing value in the same way, and refusing both would refuse files that
the manual accepts.

**Test.** `test_accounting_zero_without_a_currency_is_read_or_refused` in `tests/known_issues/test_ambiguous_text.py`.

# The code `4e+05` was another category than 400000

**Found by** an independent test of file reading. R writes round doubles that way. 35 and 39 of 5,000 scores changed, by up to 0.999,
which is too few rows for the check of codes. The scores are now identical.

**Cause.** Categories had no rule for an exponent. Java's `4.1111111E7` and NumPy's `5.411000e+03` were affected too.

**Fix.** With a version 3 schema, an exact integer with a decimal mark or a signed exponent is written in full before it is encoded.
`1.23457E+11`, which a spreadsheet rounded, stays as it is, so that the check of codes still sees a new format.

**Rejected.** Changing `normalize_level` would move the buckets of stored models that were trained on such text. So versions 1 and 2
still tell the two spellings apart.

**Test.** `tests/unit/test_category_exponents.py`.

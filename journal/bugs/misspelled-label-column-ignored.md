# A label column spelled `isFraud` was ignored

**Found by** an independent test of input files.

**How it showed.** 500 labelled rows were imported as unlabelled, so their 25 fraud rows would have become legitimate.

**Cause.** The label column is optional, so its absence skipped the search for similar names that a feature gets.

**Fix.** A file or Parquet part without the label is refused if an unread column or partition key has a similar name. The similarity is 0.8 without separators; the usual 0.6 also matched `is_card`.

**Cost.** An unlabelled file with such a column needs an empty label column.

**Test.** `test_similar_label_name_is_refused` in `tests/unit/data/test_label_sources.py`.

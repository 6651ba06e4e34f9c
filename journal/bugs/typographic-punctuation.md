# A typographic apostrophe makes another category

Found by scoring 77 rewritten copies of one file. With such apostrophes in Sparkov's hashed `merchant`, 2,988 of
143,135 scores changed, by up to 0.97, and 14 crossed the threshold of the top 1%. No check reported it.

**Cause.** NFKC keeps typographic quotes and dashes, so the value has another bucket, or is unseen.

| Option | Why it was rejected |
|---|---|
| Map them to ASCII before hashing | The same change hits every stored model that was trained on such values, with its own clean file and under the same model ID. Its schema does not show which form it saw. |
| Map them only to find a listed level | Implemented and reverted. It misses hashed columns, which are the default for text. It also changes a few spent rows: with 2 to 4 features, 5 of 5 changed rows trained a second expert, and with 5 or 9 features none. |

**Fix.** Inference writes schema version 3. With it the reader maps them to ASCII, so the encoding, the profile and the
checks all see one form. With such a schema, none of 76 rewritten copies of a Sparkov file was misread.
**Open** for stored schemas, which a charter cannot change, for the reasons above.

**Test.** `tests/unit/test_category_punctuation.py`; for stored schemas, the expected failure
`test_typographic_apostrophe_gives_the_same_category` in `tests/known_issues/test_misread_files.py`.

# UTF-8 was decoded with an export's cp1252

**Found by** an independent test of file reading. A merchant with an umlaut got another hash bucket, and its 35 rows changed by up to 0.998.

**Cause.** The encoding was questioned only after a decoding error, which a single-byte codec rarely raises.

**Fix.** At the first non-ASCII value in a column that is read, the file is refused if it has the UTF-8 byte-order mark, or is valid UTF-8
throughout with a character that chance does not explain. A stated `utf-8`, which the error advises, now skips the mark too.

**What failed.**

- Validity alone would refuse valid files: `NESTLÉ®` in latin-1 is valid UTF-8.
- Requiring a character of the stated code page still refused `PÄŤ` in cp1250, so upper-case words are no evidence.
- Checking when the file is opened refused files whose only non-ASCII text is in ignored columns, which had been read correctly.
- Switching to UTF-8 silently would change the scores of a model that was trained on the misread text.

**Cost and limits.** A bank that trained on misread text must correct `encoding`, and those values then get other buckets. Not detected:
a file that mixes two encodings, and unmarked UTF-8 with only a few two-byte characters that the stated code page lacks.

**Test.** `tests/unit/test_data_text_encodings.py`.

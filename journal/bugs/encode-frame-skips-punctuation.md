# `encode_frame` hashed typographic quotes differently from the file reader

**Found by** an independent test of the Python interface (S13). It was a regression of [typographic-punctuation](typographic-punctuation.md).

**How it showed.** With a schema of version 3, one merchant's mean score was 0.79 with `predict` and 0.02 from a frame.

**Cause and fix.** Only the file reader called `normalize_punctuation`. `encode_frame` now does too.

**Test.** `test_frame_and_file_have_one_encoding`.

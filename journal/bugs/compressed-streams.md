# Rows after the first compressed stream were dropped

Found by an independent test of input files. An xz file with padding between its streams, or a bzip2 or xz file with a
damaged later stream, gave only its first rows.

**Cause.** `bz2.open` and `lzma.open` take any error at the start of a later stream for trailing data, and end the file.

**Fix.** `concatenated_streams.py` drives the decompressors, skips zero padding and raises every error. No public option
of the two modules does that. A file that is cut exactly between two streams is valid.

**Test.** `test_every_compressed_stream_is_read` and `test_damage_to_a_later_compressed_stream_is_an_error` in
`tests/unit/test_data_whole_rows.py`.

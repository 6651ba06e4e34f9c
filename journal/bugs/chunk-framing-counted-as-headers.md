# The framing of a chunked body counted as headers

**Found by** an independent test of the server, and by a code review. A streamed request of 300 rows in 33,005 chunks got 400, "The headers have over 65536 bytes".

**Cause.** `BoundedHttpProtocol` counted every received byte and subtracted only the payload, so each chunk added 5 or more bytes.

**Fix.** Each piece of the body resets the count. The head, each chunk's framing and the trailers are bounded separately.

**Test.** `test_framing_of_chunks_does_not_count_as_headers` and `test_trailers_and_chunk_extensions_are_bounded`.

**Cost.** A head that passes 64 KiB only in the read that also brings the body is accepted.

# An export that was replaced while it was opened looked corrupt

Found by an independent test of concurrent exports (`bank-export-replaced-during-load`), in 8 of 753 loads.

**Cause.** `safe_open` opens its path twice, for the header and for the tensors.

**Fix.** The file is opened once, and `safe_open` gets `/dev/fd/N`. Reading it into memory would also work, but would give up
the memory map.

**Test.** `test_every_open_of_one_load_reaches_the_same_file`.

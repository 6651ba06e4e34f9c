# `compute_scores` scored a tensor that was not encoded

**Found by** a review of the Python interface. Raw values gave a score of 1.0 and no error.

**Cause.** Only the commands, which encode their own rows, were expected to call it.

**Fix.** `compute_scores` and `compute_part_scores` raise `ValueError` for a wrong shape, a number beyond the encoded
limit of 4, or an invalid index. Raw rows that happen to be valid encodings cannot be recognised.

**Test.** `test_unencoded_rows_are_rejected`.

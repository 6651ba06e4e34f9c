# An error message sent callers to an encoder without input options

**Found by** an independent test of the Python interface. `compute_scores` advised `encode_frame`. With UTC times and the placeholder -1,
1,697 of 5,000 scores differed from those of `predict` by over 0.1.

**Cause.** `encode_frame` is for parsed frames, such as a generator's. It has no input options, and took a zoned hour as written.

**Fix.** The message names `iterate_batches` with `model.input_options`, as the manual does. `encode_frame` raises `ValueError` for a
zoned column. Giving it options would have made a second reader.

**Limit.** A caller who still passes a bank's frame to `encode_frame` gets its placeholders encoded as values.

**Tests.** `test_encode_frame_refuses_zoned_times` and `test_unencoded_rows_are_rejected`.

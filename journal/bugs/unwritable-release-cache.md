# A failed write of a cache failed the scoring

**Found by** reading the code, and reproduced on a full tmpfs: `bank export` to another disk exited with 1, naming `state/release`
or `state/experts`, although it had downloaded every part.

**Cause.** Only the calibration cache treated its writes as optional.

**Fix.** So do the caches of the release and the experts. The model ID was the same with and without space. A command that has to
train the local model first still needs space, and names the file: later commands must score with the same model.

**Test.** `test_parts_are_returned_if_their_caches_cannot_be_written`.

**Cost.** Until there is space, each command downloads the parts again.

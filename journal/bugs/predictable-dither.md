# A bank could predict the stochastic rounding of its update

**Found by** reading each step that the leader applies to an update, once [local turns](../local-turns.md) let a bank choose it exactly.
It was reproduced on the codec, not on a running ring.

**How it showed.** With the routed preset, an update that kept only the values which a rehearsal had rounded up gave a delta with 9.7 times
its sum. The clip measures the update before rounding, and the spectral check subtracts what rounding adds.

**Cause.** The dither's seed was the CRC of about 4,096 regularly spaced values, which a bank can hold fixed.

**Fix.** The seed is the BLAKE3 digest of the whole update. Stored deltas are unaffected.

**Cost.** Encoding 60M parameters on 4 threads of a shared machine takes 72 to 100 ms instead of 46 to 60 ms. A CUDA leader copies the update to the host, which was not timed.

**Test.** `test_bank_cannot_amplify_its_update_by_predicting_the_stochastic_rounding` in `tests/unit/transport/test_local_turns.py`.

`test_stochastic_rounding_does_not_change_the_sizes` failed with the new seed. It allowed an error of 8% on one draw, which 8 of 100 draws
exceeded with the old seed and 13 with the new one; the mean errors were 3.4 and 3.8%. It now allows a mean error of 6% over 8 draws.

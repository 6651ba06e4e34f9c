# A damaged private seed was backed up and never repaired

Found by an independent test of the fixes to the bank's stored files. One bit was flipped.

**Cause.** Any 32 bytes were a valid seed.

**Fix.** The file has a checksum, which a bank adds at its first start.

**Test.** `test_flipped_bit_in_the_private_seed_is_not_backed_up_and_is_repaired`.

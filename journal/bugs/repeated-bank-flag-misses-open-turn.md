# A repeated `checkpoint flag --bank` ignored the bank's open turn

**Found by** an independent reading of the code, and confirmed on the fold, not on real processes.

**How it showed.** A bank was flagged and resumed, sealed a turn, and was suspended. The same flag then counted as already
applied. Resuming the bank before the vote ended would have let that turn be accepted.

**Cause.** `is_in_effect` looked only at accepted checkpoints.

**Fix.** It also counts the bank's open attempt, so the flag is appended and aborts it. The fold is unchanged.

**Test.** `test_repeated_bank_flag_aborts_the_sealed_turn_of_a_suspended_bank`.

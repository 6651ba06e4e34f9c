# The history checker took a review for a raised limit

Found by the fault tests, in 1 of 3 runs: P4, from 0.482 to 0.55.

**Cause.** A review repeats the context of its turn, and the checker compared that with the preceding attempt.

**Fix.** A review whose context equals that of its turn is left out of the sequence. Any other review is compared as
before.

**Test.** `test_crash_at_each_step_breaks_no_promise[review]`.

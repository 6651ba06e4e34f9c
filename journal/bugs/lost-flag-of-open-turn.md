# A lost flag was not listed while its turn was open again

**Found by** an independent test of a restore from a backup that was taken during a vote. `status` listed no lost command. The
flagged turn was then accepted again and released, and only then was its flag listed.

**Cause.** The fix that hides obsolete commands took every refusal as permanent, and a flag of an open attempt is refused.

**Fix.** Such a flag stays listed until it is repeated or the attempt is refused. Refusing every open attempt at a recovery
would also spare the operator the wait for the vote, at the cost of an honest turn; it was not tried.

**Test.** `test_flag_of_a_turn_that_is_open_again_is_listed_unless_it_is_refused` in `tests/unit/test_lost_flags.py`.

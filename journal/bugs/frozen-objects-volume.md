# A leader whose objects/ volume was frozen stayed ready

**Found by** an independent test of the core, as a lead (E7).

**How it showed.** The leader's separate `objects/` volume was frozen with `fsfreeze` for 60 s. It stayed the leader and ready. Turns did
not hang, contrary to the lead: the followers' receipts sufficed. In the test, which blocks the writes, an expert's publication timed out.

**Cause.** Only a write that raised an error counted as failed.

**Fix.** A write also counts as failed while it has taken over 10 s plus 1 s for each 4 MB. In the same script, the replica named the
directory in its status and a follower led within 20 s. All three were healthy 3 s after the freeze ended.

**Cost.** A disk that is merely that slow is reported too, and loses the leadership.

**Test.** `test_leader_whose_object_writes_block_is_replaced_and_recovers` in `tests/faults/test_object_write_errors.py`.
